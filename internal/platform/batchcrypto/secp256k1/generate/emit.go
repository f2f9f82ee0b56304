package main

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
)

// never is the time of the next use of a value that is no longer needed.
const never = math.MaxInt

// loopRegister returns the register that holds limb k from one round of a loop to the next.
func (t *target) loopRegister(k int) string {
	return t.registerName(t.registerCount - len(number{}) + k)
}

func (t *target) registerName(register int) string { return fmt.Sprint(t.registerPrefix, register) }

// A constantPool holds the constants of all routines in one file.
type constantPool struct {
	*target
	words []uint64
}

// constantBytes returns the size of one constant. On a target without broadcasts, a constant has a copy for each lane.
func (t *target) constantBytes() int {
	if t.broadcasts {
		return 8
	}
	return t.registerBytes
}

// address returns the address of the constant n, and adds n to the pool if it is new.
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

// An allocator assigns registers to the values of a routine, and writes its instructions. When no register is free, it
// evicts the value whose next use is furthest away, and spills that value to the stack frame, at BX.
type allocator struct {
	*target
	code bytes.Buffer
	// registers holds the value in each register.
	registers []*value
	// uses holds, for each value, the positions of the steps that have yet to read it.
	uses map[*value][]int
	// saved holds the location of each value that has a copy outside the allocated registers.
	saved map[*value]string
	// spilled holds the value in each slot of the stack frame.
	spilled []*value
}

// emit schedules the routine, and writes its assembly to out.
func (r *routine) emit(out *bytes.Buffer) {
	a := &allocator{
		target:    r.target,
		registers: make([]*value, r.registerCount),
		uses:      map[*value][]int{},
		saved:     map[*value]string{},
	}
	for location, input := range r.inputs {
		a.saved[input] = location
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

	// The stack frame has one spare slot, so that BX can be aligned to the size of a register.
	stackBytes := (len(a.spilled) + 1) * r.registerBytes
	fmt.Fprintf(out, "\nTEXT ·%s(SB), 0, $%d-%d\n", r.name+r.target.name, stackBytes, 8*len(r.arguments))
	for i, argument := range r.arguments {
		fmt.Fprintf(out, "\tMOVQ %s+%d(FP), %s\n", argument.name, 8*i, argument.register)
	}
	fmt.Fprintf(out, "\tLEAQ %d(SP), BX\n\tANDQ $-%d, BX\n%s\tVZEROUPPER\n\tRET\n",
		r.registerBytes-1, r.registerBytes, &a.code)
}

func (a *allocator) write(instruction string, operands ...string) {
	fmt.Fprintf(&a.code, "\t%s %s\n", instruction, strings.Join(operands, ", "))
}

// beginLoop reserves the loop's registers, loads the element at SI into them, and opens the loop.
func (a *allocator) beginLoop() {
	a.registers = a.registers[:a.registerCount-len(number{})]
	for k := range len(number{}) {
		a.write(a.move, limbAddress("SI", 0, k), a.loopRegister(k))
	}
	a.code.WriteString("again:\n")
}

// endLoop closes the loop, and stores the loop's registers at DI.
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
		a.write(a.move, a.inRegister(v.operands[0], v), v.location)
		a.markRead(v)
	case v.multiplies():
		a.emitMultiplication(v)
	case v.shift > 0:
		source := a.inRegister(v.operands[0], v)
		a.markRead(v)
		a.write(v.instruction, fmt.Sprint("$", v.shift), source, a.allocateRegister(v, v))
	default:
		operands := slices.Clone(v.operands)
		if a.target == avx2 && v.instruction == "VPADDQ" && a.registerOf(operands[1]) == "" {
			slices.Reverse(operands) // Only the first operand can stay in memory, and AVX2 is short of registers.
		}
		suffix, first, second := a.sources(v, operands[0], operands[1])
		a.markRead(v)
		a.write(v.instruction+suffix, first, second, a.allocateRegister(v, v))
	}
}

// emitMultiplication writes a multiply-add. It overwrites the addend's register if no later step needs the addend.
func (a *allocator) emitMultiplication(v *value) {
	first, second := v.operands[0], v.operands[1]
	if a.registerOf(first) != "" {
		first, second = second, first
	}
	suffix, firstSource, secondSource := a.sources(v, first, second)
	var result string
	if len(v.operands) == 2 {
		result = a.allocateRegister(v, v)
		a.write("VPXORQ", result, result, result)
	} else if sum := v.operands[2]; len(a.uses[sum]) == 1 {
		result = a.inRegister(sum, v)
		a.registers[slices.Index(a.registers, sum)] = v
	} else {
		source := a.inRegister(sum, v)
		result = a.allocateRegister(v, v)
		a.write(a.move, source, result)
	}
	a.write(v.instruction+suffix, firstSource, secondSource, result)
	a.markRead(v)
}

// sources returns the two source operands of a step. The first may stay in memory. If it is a constant that must be
// broadcast, the instruction needs the returned suffix.
func (a *allocator) sources(step, first, second *value) (suffix, firstSource, secondSource string) {
	secondSource = a.inRegister(second, step)
	switch {
	case a.registerOf(first) != "":
		return "", a.registerOf(first), secondSource
	case first.isConstant && a.broadcasts:
		return ".BCST", a.saved[first], secondSource
	}
	return "", a.saved[first], secondSource
}

// registerOf returns the name of the register that holds v, or "" if there is none.
func (a *allocator) registerOf(v *value) string {
	if register := slices.Index(a.registers, v); register >= 0 {
		return a.registerName(register)
	}
	if strings.HasPrefix(a.saved[v], a.registerPrefix) {
		return a.saved[v]
	}
	return ""
}

// inRegister returns the register that holds v, and loads v into one first if need be.
func (a *allocator) inRegister(v, step *value) string {
	if a.registerOf(v) == "" && v.isConstant && a.broadcasts {
		a.write("VPBROADCASTQ", a.saved[v], a.allocateRegister(v, step))
	}
	if a.registerOf(v) == "" {
		a.write(a.move, a.saved[v], a.allocateRegister(v, step))
	}
	return a.registerOf(v)
}

// markRead records that a step has read its operands.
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

// allocateRegister gives v a register, and spills the register's old value if that is still needed. It never evicts an
// operand of step, unless the operand has been read for the last time.
func (a *allocator) allocateRegister(v, step *value) string {
	best := -1
	for register, holder := range a.registers {
		inUse := a.nextUse(holder) != never && slices.Contains(step.operands, holder)
		isNeededLater := best < 0 || a.nextUse(holder) > a.nextUse(a.registers[best])
		if !inUse && isNeededLater {
			best = register
		}
	}
	if evicted := a.registers[best]; a.nextUse(evicted) != never && a.saved[evicted] == "" {
		a.saved[evicted] = a.spillSlot(evicted, step)
		a.write(a.move, a.registerName(best), a.saved[evicted])
	}
	a.registers[best] = v
	return a.registerName(best)
}

// spillSlot assigns v a free slot of the stack frame, and returns the slot's address.
func (a *allocator) spillSlot(v, step *value) string {
	isFree := func(holder *value) bool { return a.nextUse(holder) == never && !slices.Contains(step.operands, holder) }
	i := slices.IndexFunc(a.spilled, isFree)
	if i < 0 {
		i = len(a.spilled)
		a.spilled = append(a.spilled, nil)
	}
	a.spilled[i] = v
	return fmt.Sprintf("%d(BX)", i*a.registerBytes)
}
