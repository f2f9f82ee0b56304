package protocol

// MaxGrantUnits bounds a Grant. It is about 8 MiB.
const MaxGrantUnits = 16384

// A Grant says how much a gateway may have under way at the leader. A unit is 512 bytes of a request, or a smaller request.
type Grant struct {
	Units uint64 `pb:"1"`
	// IsFlooded says that the gateways are offered more than the leader can serve.
	IsFlooded bool `pb:"2"`
	// BacklogUnits, unless it is 0, is the size beyond which the gateway should let its unanswered requests grow no further.
	BacklogUnits uint64 `pb:"3"`
}

// A Load is a gateway's report of its load.
type Load struct {
	// Offered and Answered count units since the gateway's start. The former has also those that wait, or were refused, for lack of a grant.
	Offered  uint64 `pb:"1"`
	Answered uint64 `pb:"2"`
	// RoundTripUs is the least time from a frame to its answer, since the leader's last heartbeat. It is 0 if no answer has come.
	RoundTripUs uint64 `pb:"3"`
	// IsHeld says that the gateway has lately used up its grant, and IsRefusing that it has also refused requests.
	IsHeld     bool `pb:"5"`
	IsRefusing bool `pb:"4"`
}
