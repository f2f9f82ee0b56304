package protocol

import "time"

// maxProofQuestions covers 40 s of questions at their highest rate.
const maxProofQuestions = 4096

// ProofQuestions has the times of a node's latest questions WithProof, the oldest first. ProvenMs alone cannot date a
// proof, because the clock may have been set back since.
type ProofQuestions []time.Time

// Note is given each question as it is sent.
func (q *ProofQuestions) Note(now time.Time, want *WantSettlementStatus) {
	if want.WithProof {
		*q = append((*q)[max(0, len(*q)+1-maxProofQuestions):], now)
	}
}

// ProvenAt returns a time by which no block had ended that the status lacks, or the zero time. It takes the greater age by
// the two clocks, since the monotonic one does not show a suspension of the machine.
func (q ProofQuestions) ProvenAt(now time.Time, status *SettlementStatus) time.Time {
	if status.ProvenMs == 0 {
		return time.Time{}
	}
	for _, askedAt := range q {
		if ms := askedAt.UnixMilli(); uint64(ms) == status.ProvenMs {
			return now.Add(-max(now.Sub(askedAt), now.Sub(time.UnixMilli(ms)).Abs()))
		}
	}
	return time.Time{}
}
