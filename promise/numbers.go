package promise

// The numbers that identify a promise and its place have distinct types, so that the compiler refuses one of them
// where another is meant. Each type is encoded exactly as its underlying integer is.

// An Epoch identifies one sequencer's time as leader. The epoch is the Raft term in which that sequencer was elected.
type Epoch uint64

// A Position is the index of a transaction in a rollup's block. The first position is 0, so the position after a
// block's first n transactions is n, and the end of such a prefix is a Position too.
type Position uint32

// A BlockNumber is the number of a rollup's block. The numbers of settlement blocks, such as a promise's deadline,
// do not have this type.
type BlockNumber uint64

// A Sequence is a promise's sequence number, which is its place in the order of all promises. The first is 1.
type Sequence uint64
