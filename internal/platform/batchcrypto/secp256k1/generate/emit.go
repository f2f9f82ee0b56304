package main

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
)

const never = math.MaxInt

// loopRegister holds limb k from one round of a loop to the next.
func (t *target) loopRegister(k int) string {
	return t.registerName(t.registerCount - len(number{}) + k)
}

func (t *target) registerName(register int) string { return fmt.Sprint(t.registerPrefix, register) }

// A constantPool is the constants of all routines.
type constantPool struct {
	*target
	words []uint64
}

// constantBytes is the room of one constant. Without broadcasts it has a copy for each lane.
func (t *target) constantBytes() int {
	if t.broadcasts {
		return 8
	}
	return t.registerBytes
}

func (p *constantPool) address(n uint64) string {
	if !slices.Contains(p.words, n) {
		p.words = append(p.words, n)
	}
	return fmt.Sprintf("constants<>+%d(SB)", p.constantBytes()*slices.Index(p.words, n))
}

func (p *constantPool) emit(out *bytes.Buffer) {
	fmt.Fprintln(out)
	size := p.constantBytes() * len(p.words)
	for at := 0; at < size; at += 8 {
		fmt.Fprintf(out, "DATA constants<>+%d(SB)/8, $%#x\n", at, p.words[at/p.constantBytes()])
	}
	fmt.Fprintf(out, "GLOBL constants<>(SB), RODATA|NOPTR, $%d\n", size)
}

// An allocator gives registers to the values of a routine, and writes its instructions. When it has no free register,
// it takes that of the value which is needed last, and saves that value in the frame, at BX.
type allocator struct {
	*target
	code      bytes.Buffer
	registers []*value          // what each holds
	uses      map[*value][]int  // the steps that have yet to read each value
	saved     map[*value]string // where a value lies outside the registers
	frame     []*value          // what each place in the frame holds
}

func (r *routine) emit(out *bytes.Buffer) {
	a := &allocator{target: r.target, registers: make([]*value, r.registerCount), uses: map[*value][]int{}, saved: map[*value]string{}}
	for home, input := range r.inputs {
		a.saved[input] = home
	}
	order := r.schedule()
	for i, v := range order {
		for _, operand := range v.operands {
			a.uses[operand] = append(a.uses[operand], i)
		}
	}
	if r.isLoop {
		a.beginLoop()
	}
	for _, v := range order {
		a.emitStep(v)
	}
	if r.isLoop {
		a.endLoop()
	}

	fmt.Fprintf(out, "\nTEXT ·%s(SB), 0, $%d-%d\n", r.name+r.target.name, (len(a.frame)+1)*r.registerBytes, 8*len(r.arguments))
	for i, argument := range r.arguments {
		fmt.Fprintf(out, "\tMOVQ %s+%d(FP), %s\n", argument.name, 8*i, argument.register)
	}
	fmt.Fprintf(out, "\tLEAQ %d(SP), BX\n\tANDQ $-%d, BX\n%s\tVZEROUPPER\n\tRET\n", r.registerBytes-1, r.registerBytes, &a.code)
}

func (a *allocator) write(instruction string, operands ...string) {
	fmt.Fprintf(&a.code, "\t%s %s\n", instruction, strings.Join(operands, ", "))
}

func (a *allocator) beginLoop() {
	a.registers = a.registers[:a.registerCount-len(number{})]
	for k := range len(number{}) {
		a.write(a.move, limbAddress("SI", 0, k), a.loopRegister(k))
	}
	a.code.WriteString("again:\n")
}

func (a *allocator) endLoop() {
	a.write("DECQ", "CX")
	a.write("JNZ", "again")
	for k := range len(number{}) {
		a.write(a.move, a.loopRegister(k), limbAddress("DI", 0, k))
	}
}

func (a *allocator) emitStep(v *value) {
	switch {
	case v.isOutput():
		a.write(a.move, a.inRegister(v.operands[0], v), v.home)
		a.markRead(v)
	case v.multiplies():
		a.emitMultiplication(v)
	case v.shift > 0:
		source := a.inRegister(v.operands[0], v)
		a.markRead(v)
		a.write(v.instruction, fmt.Sprint("$", v.shift), source, a.take(v, v))
	default:
		operands := slices.Clone(v.operands)
		if a.target == avx2 && v.instruction == "VPADDQ" && a.place(operands[1]) == "" {
			slices.Reverse(operands) // Only the first can stay in memory, and AVX2 is short of registers.
		}
		suffix, first, second := a.sources(v, operands[0], operands[1])
		a.markRead(v)
		a.write(v.instruction+suffix, first, second, a.take(v, v))
	}
}

// emitMultiplication adds to the register of the sum in place, if nothing else needs the sum.
func (a *allocator) emitMultiplication(v *value) {
	first, second := v.operands[0], v.operands[1]
	if a.place(first) != "" {
		first, second = second, first
	}
	suffix, firstSource, secondSource := a.sources(v, first, second)
	var result string
	if len(v.operands) == 2 {
		result = a.take(v, v)
		a.write("VPXORQ", result, result, result)
	} else if sum := v.operands[2]; len(a.uses[sum]) == 1 {
		result = a.inRegister(sum, v)
		a.registers[slices.Index(a.registers, sum)] = v
	} else {
		source := a.inRegister(sum, v)
		result = a.take(v, v)
		a.write(a.move, source, result)
	}
	a.write(v.instruction+suffix, firstSource, secondSource, result)
	a.markRead(v)
}

// sources returns the two sources of a step. The first may stay in memory, and then a constant needs the suffix.
func (a *allocator) sources(step, first, second *value) (suffix, firstSource, secondSource string) {
	secondSource = a.inRegister(second, step)
	switch {
	case a.place(first) != "":
		return "", a.place(first), secondSource
	case first.isConstant && a.broadcasts:
		return ".BCST", a.saved[first], secondSource
	}
	return "", a.saved[first], secondSource
}

// place returns the register that holds v, or nothing.
func (a *allocator) place(v *value) string {
	if register := slices.Index(a.registers, v); register >= 0 {
		return a.registerName(register)
	}
	if strings.HasPrefix(a.saved[v], a.registerPrefix) {
		return a.saved[v]
	}
	return ""
}

func (a *allocator) inRegister(v, step *value) string {
	if a.place(v) == "" && v.isConstant && a.broadcasts {
		a.write("VPBROADCASTQ", a.saved[v], a.take(v, step))
	}
	if a.place(v) == "" {
		a.write(a.move, a.saved[v], a.take(v, step))
	}
	return a.place(v)
}

func (a *allocator) markRead(step *value) {
	for _, operand := range step.operands {
		a.uses[operand] = a.uses[operand][1:]
	}
}

func (a *allocator) nextUse(v *value) int {
	if len(a.uses[v]) == 0 {
		return never
	}
	return a.uses[v][0]
}

// take gives v a register. It leaves the operands of the step in theirs, unless they have been read for the last time.
func (a *allocator) take(v, step *value) string {
	best := -1
	for register, holder := range a.registers {
		inUse := a.nextUse(holder) != never && slices.Contains(step.operands, holder)
		if !inUse && (best < 0 || a.nextUse(holder) > a.nextUse(a.registers[best])) {
			best = register
		}
	}
	if evicted := a.registers[best]; a.nextUse(evicted) != never && a.saved[evicted] == "" {
		a.saved[evicted] = a.placeInFrame(evicted, step)
		a.write(a.move, a.registerName(best), a.saved[evicted])
	}
	a.registers[best] = v
	return a.registerName(best)
}

func (a *allocator) placeInFrame(v, step *value) string {
	isFree := func(holder *value) bool { return a.nextUse(holder) == never && !slices.Contains(step.operands, holder) }
	i := slices.IndexFunc(a.frame, isFree)
	if i < 0 {
		i, a.frame = len(a.frame), append(a.frame, nil)
	}
	a.frame[i] = v
	return fmt.Sprintf("%d(BX)", i*a.registerBytes)
}
