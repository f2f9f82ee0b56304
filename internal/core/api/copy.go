package api

// A Copy is what a settlement member says in /status about its copy of one chain.
type Copy struct {
	Chain string `json:"chain"`
	// Final is the chain's last final block by the record, and Through is the last from which the copy can rebuild it.
	Final   uint64 `json:"final"`
	Through uint64 `json:"through"`
	// IsWhole says that the copy has all that the chain retains, except perhaps for the last seconds.
	IsWhole bool `json:"whole"`
	// IsFed says that a node of the chain sends the member its new blocks.
	IsFed bool `json:"fed"`
}
