package node

import (
	"slices"
	"testing"
	"time"
)

func TestOutputRunsInOrderBesideTheNextTurn(t *testing.T) {
	n := new(Node)
	turn := func(job func()) {
		n.running.Lock()
		n.After(job)
		n.endTurn(time.Now())
	}
	var ran []int
	begun, proceed, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go turn(func() {
		close(begun)
		<-proceed
		ran = append(ran, 0)
	})
	<-begun
	turn(func() { ran = append(ran, 1) })
	turn(func() { ran = append(ran, 2) })
	turn(func() { close(done) })
	close(proceed)
	if <-done; !slices.Equal(ran, []int{0, 1, 2}) {
		t.Errorf("the jobs ran in the order %v", ran)
	}
}
