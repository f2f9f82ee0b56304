package model

import (
	"fmt"
	"hash/maphash"
	"slices"
)

// Check visits every state of the model, breadth first, and returns how many there are. If one of them breaks a
// promise, the error has a shortest way to it. States are told apart by a hash of 64 bits.
func (m *Model) Check() (states int, err error) {
	// An origin says how a state was first reached: from which state, in the order of their discovery, and by which step.
	type origin struct{ state, step int32 }
	steps, seed := m.steps(), maphash.MakeSeed()
	queue, origins := []state{m.initial()}, []origin{{}}
	seen := map[uint64]struct{}{maphash.Comparable(seed, queue[0]): {}}
	next := new(state)
	for current := int32(0); len(queue) > 0; current, queue = current+1, queue[1:] {
		*next = queue[0]
		for i, s := range steps {
			if !s.do(m, next, s.a, s.b, s.n) { // An impossible step changes nothing.
				continue
			}
			if next.violation != 0 {
				way := []step{s}
				for at := current; at > 0; at = origins[at].state {
					way = append(way, steps[origins[at].step])
				}
				slices.Reverse(way)
				return len(seen), fmt.Errorf("%v after %v", next.violation, way)
			}
			before := len(seen)
			if seen[maphash.Comparable(seed, *next)] = struct{}{}; len(seen) > before {
				queue, origins = append(queue, *next), append(origins, origin{current, int32(i)})
			}
			*next = queue[0]
		}
	}
	return len(seen), nil
}
