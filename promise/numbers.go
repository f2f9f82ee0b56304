package promise

// The numbers that identify a promise and its place have distinct types, so that the compiler refuses one of them
// where another is meant. Each type is encoded exactly as its underlying integer is.

// An Epoch identifies one sequencer's time as leader. The epoch is the Raft term in which that sequencer was elected.
type Epoch uint64
