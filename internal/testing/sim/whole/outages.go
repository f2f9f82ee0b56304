package whole

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

const sparedByAnOutage = "penalties that an outage has spared a surety"

// missLegsInBothWays breaks promises of a chain that has a surety: by an outage of the sequencers, and by one of the chain.
func (w *world) missLegsInBothWays() {
	if w.money.guaranteed == nil {
		w.pledgeSurety()
	}
	time.Sleep(time.Duration(5*w.Genesis.SettlementBlockMs) * time.Millisecond) // Settlement now listens for the sequencers.
	chain, sequencers := nodes{w.money.guaranteed}, w.of(config.Sequencer)
	cut := w.inject(isolation, chain)
	w.users.hurry()
	time.Sleep(w.Tuning.LagLimit / 2)       // The chain still gets promises.
	death := w.inject(powerCut, sequencers) // After a kill, their machines would still send the legs.
	w.heal(cut)
	time.Sleep(w.untilDeadlines())
	w.heal(death)
	if !w.settle() {
		return
	}
	w.rest()
	w.haltGuaranteedChain()
}

// untilDeadlines returns a time after which every open promise is due.
func (w *world) untilDeadlines() time.Duration {
	return time.Duration(int64(w.Genesis.GraceBlocks+20)*w.Genesis.SettlementBlockMs) * time.Millisecond
}

// haltGuaranteedChain makes a chain miss legs that its surety must repay.
func (w *world) haltGuaranteedChain() {
	time.Sleep(failoverGap) // No outage then excuses anything.
	w.users.hurry()
	time.Sleep(deliveryTime)
	halt := w.inject(isolation, nodes{w.money.guaranteed})
	time.Sleep(w.untilDeadlines())
	w.heal(halt)
}

// A liveness is what one settlement block says of the sequencers.
type liveness struct {
	// next is the sequence number after its statements, and heard the highest height of any "complete" so far.
	next  promise.Sequence
	heard uint64
}

// readLiveness returns the liveness of each settlement block, by its number. It goes on after the blocks that keepLiveness has read.
func (w *world) readLiveness() []liveness {
	blocks, member := append([]liveness{{}}, w.money.liveness...), w.of(config.Settlement)[0]
	for number := hexutil.Uint64(len(blocks)); uint64(number) <= w.readers.height; number++ {
		var block struct {
			FirstSequence, StatementCount hexutil.Uint64
			Items                         []struct{ Bytes hexutil.Bytes }
		}
		w.insist(nothingLost, member, fmt.Sprintf("the actions of settlement block %d", number), func() error {
			return call(member.URL(), &block, "keelhaul_getSettlementBlock", number, map[string]any{"list": "actions"})
		})
		l := liveness{promise.Sequence(block.FirstSequence + block.StatementCount), blocks[number-1].heard}
		for _, action := range block.Items {
			if height, isComplete := bytes.CutPrefix(action.Bytes, []byte("complete")); isComplete {
				l.heard = max(l.heard, binary.BigEndian.Uint64(height))
			}
		}
		blocks = append(blocks, l)
	}
	return blocks
}

// keepLiveness reads the blocks that the judge of a surety will need, if a long story could prune them first. A world that prunes
// keeps its record.
func (w *world) keepLiveness() {
	if w.prunes && w.money.guaranteed != nil && len(w.judge.violations) == 0 {
		w.money.liveness = w.readLiveness()[1:]
	}
}

// outageAt returns the last block that the sequencers had seen, if by a promise's verdict the record showed an outage of theirs
// around its statement. It follows "What a surety repays" in internal/record/transit/README.md.
func (w *world) outageAt(p *judgedPromise, blocks []liveness) (heard uint64, isOutage bool) {
	blocksIn := func(ms int64) uint64 { return uint64((ms-1)/w.Genesis.SettlementBlockMs + 1) }
	stated := uint64(0)
	for int(stated) < len(blocks) && blocks[stated].next <= p.Sequence {
		stated++
	}
	for n := stated - 1; n <= max(stated, uint64(*p.verdict.SettlementBlock)) && int(n) < len(blocks); n++ {
		heard = blocks[n].heard
		if n-min(n, heard) > max(3, blocksIn(3000)) && stated+blocksIn(1000) > heard {
			return heard, true
		}
	}
	return 0, false
}

// mayHaveMetOutage reports whether a fault could keep the sequencers' word from the record while a promise was open. Without
// this check, sequencers that wrongly seem away would spare every surety, and the judge would agree.
func (w *world) mayHaveMetOutage(p *judgedPromise) bool {
	grace := time.Duration(int64(w.Genesis.GraceBlocks)*w.Genesis.SettlementBlockMs) * time.Millisecond
	isSequencerOrMember := func(n *node) bool { return n.Role == config.Sequencer || n.Role == config.Settlement }
	return slices.ContainsFunc(w.during(p.request.sent-failoverGap, w.sealOf(p.Legs[0])+grace), func(i *incident) bool {
		return i.harm == ordered || slices.ContainsFunc(i.nodes, isSequencerOrMember)
	})
}
