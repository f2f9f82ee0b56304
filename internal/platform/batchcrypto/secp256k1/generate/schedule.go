package main

import "slices"

// schedule returns the steps that the outputs need, in the order in which the target's model would start them. In each
// cycle the model takes the earliest steps of the formula whose operands are ready. It looks only lookAhead steps
// ahead, because every step that it starts needs a register.
func (r *routine) schedule() (order []*value) {
	waiting := r.neededSteps()
	readyAt := map[*value]int{}
	for cycle := 0; len(waiting) > 0; cycle++ {
		isPending := func(operand *value) bool {
			at, started := readyAt[operand]
			return operand.instruction != "" && (!started || at > cycle)
		}
		var steps, multiplications int
		for i := 0; i < min(r.lookAhead, len(waiting)) && steps < r.stepsPerCycle; i++ {
			v := waiting[i]
			multiplierIsBusy := v.multiplies() && multiplications == r.multiplicationsPerCycle
			if multiplierIsBusy || slices.ContainsFunc(v.operands, isPending) || r.overwritesNeededInput(v, waiting) {
				continue
			}
			readyAt[v] = cycle + r.otherCycles
			if v.multiplies() {
				readyAt[v] = cycle + r.multiplicationCycles
				multiplications++
			}
			if v.isReadyAtOnce {
				readyAt[v] = cycle
			}
			steps++
			order = append(order, v)
			waiting = slices.Delete(waiting, i, i+1)
			i--
		}
	}
	return order
}

// neededSteps returns the steps on which some output depends. It leaves out, for example, the masks of factors, which
// the multiplier applies by itself.
func (r *routine) neededSteps() []*value {
	needed := map[*value]bool{}
	for _, v := range slices.Backward(r.steps) {
		needed[v] = needed[v] || v.isOutput()
		for _, operand := range v.operands {
			needed[operand] = needed[operand] || needed[v]
		}
	}
	return slices.DeleteFunc(slices.Clone(r.steps), func(v *value) bool { return !needed[v] })
}

// overwritesNeededInput reports whether v is an output to the location of an input that a waiting step still reads.
func (r *routine) overwritesNeededInput(v *value, waiting []*value) bool {
	if !v.isOutput() {
		return false
	}
	input := r.inputs[v.location]
	return slices.ContainsFunc(waiting, func(other *value) bool { return slices.Contains(other.operands, input) })
}
