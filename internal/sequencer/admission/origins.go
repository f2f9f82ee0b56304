package admission

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// maxOrigins is how many runs of gateways the book remembers. It forgets the run that began first, which has nearly
// always ended.
const maxOrigins = 256

// origins hold the newest admitted request of each run of a gateway, in the order in which the runs first had one.
//
// A gateway sends a request again if the answer is lost, and the book does not remember refusals. So a refused request
// could be admitted the second time, behind requests that its client sent later. The origins prevent that: a gateway's
// requests reach the log in order, so a request that is older than an admitted one has been decided before.
type origins []protocol.Origin

// find returns the entry for the run of a request's origin, or nil. It looks at the newest runs first.
func (all origins) find(of protocol.Origin) *protocol.Origin {
	for i := range slices.Backward(all) {
		if all[i].Run == of.Run {
			return &all[i]
		}
	}
	return nil
}

// hasOvertaken reports whether a later request from the same run has been admitted.
func (all origins) hasOvertaken(request protocol.Origin) bool {
	newest := all.find(request)
	return newest != nil && newest.Number > request.Number
}

// noteAdmitted records that a request has been admitted.
func (all *origins) noteAdmitted(request protocol.Origin) {
	if newest := all.find(request); newest != nil {
		*newest = request
		return
	}
	if len(*all) >= maxOrigins {
		*all = slices.Delete(*all, 0, 1)
	}
	*all = append(*all, request)
}
