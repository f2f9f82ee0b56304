// Package process holds state that belongs to a whole process.
//
// The simulation runs every node and command of a network in one program, where a package's variables are shared by
// all of them. State that changes, and that no node or store can own, therefore goes through Local.
package process

import "sync"

// Current returns a comparable value that identifies the simulated process of the calling goroutine. It is nil outside
// the simulation, which sets it before it starts any process.
var Current func() any

// Local returns a function that returns this process's own value. The first call in each process makes that value with
// create, as with sync.OnceValue.
func Local[T any](create func() T) func() T {
	only := sync.OnceValue(create)
	var simulated sync.Map
	return func() T {
		if Current == nil {
			return only()
		}
		own, ok := simulated.Load(Current())
		if !ok {
			own, _ = simulated.LoadOrStore(Current(), sync.OnceValue(create))
		}
		return own.(func() T)()
	}
}
