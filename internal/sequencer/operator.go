package sequencer

import (
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// eraShift splits a Raft term. The upper bits are the term's era: the Unix time of the last override, or 0.
	// Elections count in the lower bits. Nobody knows which terms and sequence numbers the lost disks reached, but
	// numbers that are derived from the date lie beyond them, even after an earlier override, because the date adds
	// 2^20, about a million, in each second.
	eraShift = 20
	// overrideSequenceGap is the least by which an override skips past the highest sequence number that is still known.
	// Lost promises may have gone beyond that number, but promising stops within seconds if settlement takes no
	// statements, and 2^22 promises are 100 s at full load. The gap must stay small. It is worth 4 s of the date, less
	// than an override keeps the chains closed, so it never takes a promise's number ahead of the date.
	overrideSequenceGap = 1 << 22
	// overrideRoundingBlocks is added to the blocks that an override skips. One block makes up for rounding a time down
	// to whole slots. The other is needed because a block window starts one block after the last closed block.
	overrideRoundingBlocks = 2
)

// operatorWork is what a serving leader has to propose because of the operator's pauses and overrides.
type operatorWork struct {
	pauses           []admission.Pause // the pauses that wait to be proposed
	pauseCallbacks   []func()          // one for each pause that is not yet decided, whether or not it is proposed
	overrideProposed bool
	// accountsRequested has, for each chain, the block whose accounts have been requested after an override, or 0.
	accountsRequested [genesis.MaxChains]promise.BlockNumber
	accountsChunks    []admission.AccountsChunk // the chunks that wait to be proposed, one in each entry
}

// addOperatorWork adds the waiting pauses and the next accounts chunk to an entry, and an override if one is needed.
func (in *intake) addOperatorWork(entry *admission.Entry, needsOverride bool) {
	work := &in.operatorWork
	entry.Pauses = work.pauses
	work.pauses = nil
	if len(work.accountsChunks) > 0 {
		entry.AccountsChunk = &work.accountsChunks[0]
		work.accountsChunks = work.accountsChunks[1:]
	}
	if needsOverride {
		entry.Override = in.witnesses.planOverride(entry.Windows)
		work.overrideProposed = true
	}
}

// Pause stops new promises on a chain, or lets them resume. Open promises are still delivered. Pause calls done once
// the change is committed and decided, and never calls done if this replica is deposed first.
func (s *Sequencer) Pause(p admission.Pause, done func()) error {
	if !s.Serving() {
		return errors.New("this replica does not lead; try again")
	}
	if int(p.Chain) >= len(s.chains.links) {
		return fmt.Errorf("there is no chain %d; use this network's genesis", p.Chain)
	}
	s.intake.addPause(p, done)
	return nil
}

func (w *operatorWork) addPause(p admission.Pause, done func()) {
	w.pauses = append(w.pauses, p)
	w.pauseCallbacks = append(w.pauseCallbacks, done)
}

// confirmPauses calls the callbacks of the oldest count pauses, which the book has just decided.
func (w *operatorWork) confirmPauses(count int) {
	for _, done := range w.pauseCallbacks[:count] {
		done()
	}
	w.pauseCallbacks = w.pauseCallbacks[count:]
}

// Override carries out an operator's decision to go on from the disks that are left, even if promises are lost. The
// replica stops waiting for trusted replicas, and for the promises that only settlement or a chain knows. Lost promises
// still bind, and are paid if they break. Every replica must be given the same time of decision.
//
// Override sets no flag that could take effect later. A leader that is elected with this replica's vote has a term of
// the new era, and that term alone makes the leader begin with an admission.Override, whether or not the operator
// reached the leader.
func (s *Sequencer) Override(decided time.Time) error {
	era := uint64(decided.Unix())
	if era < s.Replica.Term()>>eraShift {
		return errors.New("the last override was dated later than this one; override again")
	}
	s.logger.Warn("an operator has overridden the wait for lost disks")
	s.Replica.Override(era << eraShift)
	return nil
}

// overridePending reports whether the term belongs to an override that the book has yet to decide.
func (k *bookkeeper) overridePending() bool { return k.isInEraAfter(k.book.OverriddenIn) }

// isInEraAfter reports whether the term belongs to a later override than the epoch does.
func (e *environment) isInEraAfter(epoch promise.Epoch) bool {
	return e.Replica.Term()>>eraShift > uint64(epoch>>eraShift)
}

// planOverride returns an override that skips every sequence number and block that a lost promise could have (G33).
func (w *witnesses) planOverride(windows []admission.BlockWindow) *admission.Override {
	g := w.network.Genesis

	pastKnown := w.highestSeen() + overrideSequenceGap
	override := &admission.Override{NextSequence: max(firstSequenceOf(w.Replica.Term()), pastKnown)}

	// blockWindow looks at most maxTotalMargin ahead for the first open block. A request may go MaxBlocksAhead further.
	marginBlocks := promise.BlockNumber(maxTotalMargin.Milliseconds()/g.SlotMs) + overrideRoundingBlocks
	operatorMs := time.Unix(int64(w.Replica.Term()>>eraShift), 0).UnixMilli()
	for chain, window := range windows {
		// Skipped blocks never open again, so this replica's clock, which may be far ahead, counts only as far as the
		// operator's clock or the chain's final blocks leave room for a lost promise.
		credible := max(g.BlockAt(chain, operatorMs), w.settlement.lastOpenable(chain))
		lastSealed := max(window.Due, min(g.BlockAt(chain, w.now.UnixMilli()), credible))
		override.Closed = append(override.Closed, lastSealed+marginBlocks+genesis.MaxBlocksAhead)
	}
	return override
}

// firstSequenceOf returns the least sequence number from which an override in that term goes on; see eraShift.
func firstSequenceOf(term uint64) promise.Sequence { return promise.Sequence(term) }

// highestSeen returns the highest sequence number that the book has reached, or that another node has reported. The
// term of a witness's basis counts too, or else that basis would outrank the log even after an override.
func (w *witnesses) highestSeen() promise.Sequence {
	highest := max(w.highestKnown(), w.keeper.book.NextSequence, firstSequenceOf(w.basis.Term))
	for i := range w.chains.links {
		if reported := w.chains.links[i].bestStatus(w.now).Sequence; w.isCredible(reported) {
			highest = max(highest, reported)
		}
	}
	return highest
}

// OverrideTime returns the time to give to an override, in Unix seconds: now, or else a time whose era is beyond all
// that the replicas have seen. So an override does not depend on the operator's clock being right. The sequence numbers
// show the era of an earlier override even if no disk has its term any more.
func OverrideTime(now time.Time, statuses []AdminStatus) uint64 {
	at := uint64(min(max(now.Unix(), 1), lastCredibleEra))
	for _, status := range statuses {
		at = max(at, uint64(status.Epoch>>eraShift)+1, uint64(status.HighestSeen>>eraShift)+1)
	}
	return at
}

// fetchAccounts requests the accounts of each chain whose accounts the book must import after an override.
//
// No chain gets a promise before its import, and the imports wait until settlement holds the override's jump. So the
// next override knows where this one's numbers began, even if they are lost on every other disk.
func (in *intake) fetchAccounts() {
	if in.settlement.status.Accepted+1 < in.keeper.book.Fence {
		return
	}
	for chain := range in.network.Genesis.Chains {
		if block, wanted := in.keeper.book.AccountsWanted(chain); wanted && in.accountsRequested[chain] != block {
			in.accountsRequested[chain] = block
			in.host.FetchAccounts(chain, block)
		}
	}
}

// ImportAccounts takes the result of Host.FetchAccounts, and queues the chunks for the log. No chunks mean that the
// fetch failed, and the next tick then tries again.
func (s *Sequencer) ImportAccounts(chain int, block promise.BlockNumber, chunks [][]byte) {
	if s.intake != nil {
		s.intake.addAccounts(chain, block, chunks)
	}
}

func (w *operatorWork) addAccounts(chain int, block promise.BlockNumber, chunks [][]byte) {
	if w.accountsRequested[chain] != block {
		return
	}
	if len(chunks) == 0 {
		w.accountsRequested[chain] = 0
	}
	for i, chunk := range chunks {
		w.accountsChunks = append(w.accountsChunks, admission.AccountsChunk{
			Chain:    uint8(chain),
			First:    i == 0,
			Last:     i == len(chunks)-1,
			Accounts: chunk,
		})
	}
}
