package greed

import (
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed")
	seedCount = flag.Uint64("seeds", 24, "how many seeds to play")
)

// busyBlocks is for how many settlement blocks a story has requests and faults.
const busyBlocks = 70

// Guarantees: G1, G7, G39, G48, G52.
func TestNobodyGainsFromAKeptPromiseOrPaysAnothersPenalty(t *testing.T) {
	var mu sync.Mutex
	seen := map[string]int{}
	t.Run("seeds", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				play(t, seed, func(event string) {
					mu.Lock()
					defer mu.Unlock()
					seen[event]++
				})
			})
		}
	})
	t.Log(seen)
	for _, event := range []string{"kept", "broken", "lost and broken", "a split was paid", "a surety has repaid", "a thief was refused"} {
		if seen[event] == 0 && *seedCount >= 24 {
			t.Errorf("no story has the event %q", event)
		}
	}
}

// play tells one story. Every third has the rules of release 6, as they run before finish-upgrade.
func play(t *testing.T, seed uint64, count func(event string)) {
	release := genesis.Release7
	if seed%3 == 2 {
		release = genesis.Release6
	}
	u := &users{network: newNetwork(t, rand.New(rand.NewPCG(seed, 0)), release)}
	u.EndBlock(u.OperatorTxOf(record.RetireSigner, record.StolenSigner, rulestest.AddressOf(rulestest.StandbyKey)))
	var lastDeadline uint64
	for _, lastDeadline = range u.RetiredSigners {
	}
	lapsedAt := lastDeadline + u.Config.ClaimWindow + 1
	for u.Height < busyBlocks {
		u.act()
		u.meetFault()
		u.endBlock()
	}
	for u.Height < busyBlocks+40 { // The faults end, and all deadlines pass.
		u.endBlock()
	}
	var mayForge uint64
	for at := range u.Height {
		if skipped, isSkip := u.skips[at]; isSkip {
			u.forge(skipped, min(at, lastDeadline))
			if at < lapsedAt {
				mayForge += u.Config.MaxPenalty.Uint64()
			} else {
				count("a thief was refused")
			}
		}
	}
	for range 2 {
		for _, ticket := range u.tickets {
			u.press(ticket)
		}
		u.endBlock()
	}
	if forged := u.Ledger.Balance(thief); forged.Uint64() > mayForge {
		t.Errorf("a key that has lapsed took %s wei, and may take %d", &forged, mayForge)
	}
	for _, verdicts := range u.Verdicts {
		if slices.ContainsFunc(verdicts.Broken, func(o record.PromiseOutcome) bool { return o.Sequence == 0 }) {
			count("a split was paid")
		}
	}
	u.judgeHolders(count)
	u.judgeSureties(count)
}

// isMissed reports whether a leg was not at its place, in a block that was final by the deadline.
func (u *users) isMissed(t *ticket, leg promise.Leg) bool {
	c := u.chainOf(leg)
	return c.finalAt[leg.BlockNumber] > t.Deadline || c.legs[leg.BlockNumber][leg.Position] != leg.TxHash
}

func (u *users) isBroken(t *ticket) bool {
	return slices.ContainsFunc(t.Legs, func(leg promise.Leg) bool { return u.isMissed(t, leg) })
}

// judgeHolders checks that each account has got exactly the penalties of its broken promises.
func (u *users) judgeHolders(count func(string)) {
	owed := map[common.Address]uint64{}
	for _, t := range u.tickets {
		u.judgePenalty(t)
		u.t.Logf("%+v is stated in block %d, and broken: %t", t.Promise, t.statedAt, u.isBroken(t))
		switch {
		case !u.isBroken(t):
			count("kept")
			continue
		case t.statedAt == 0:
			count("lost and broken")
		default:
			count("broken")
		}
		owed[t.Beneficiary] += t.Penalty.Uint64()
	}
	for _, t := range u.tickets {
		for _, tx := range t.request.Txs {
			if got := u.Ledger.Balance(tx.From); got.Uint64() != owed[tx.From] {
				u.t.Errorf("a sender of promise %d has got %s wei, and is owed %d", t.Sequence, &got, owed[tx.From])
			}
		}
	}
}

// judgePenalty checks that the Go client accepts a promise's penalty, and that no chain's own ether has bet on another's surety.
func (u *users) judgePenalty(t *ticket) {
	g := u.Config
	known := &client.Network{PenaltyMultiple: g.PenaltyMultiple, MaxPenalty: g.MaxPenalty.ToBig(), LargePenalty: g.LargePenalty.ToBig()}
	for _, c := range u.chains {
		known.Chains = append(known.Chains, client.Chain{ChainID: c.ChainID, BaseFee: c.BaseFee})
	}
	least, most := known.LeastPenalty(t.txs).Uint64(), known.Penalty(t.txs).Uint64()
	if named := t.request.Penalty.Uint64(); named > 0 {
		least, most = min(least, named), min(most, named)
	}
	for _, bearer := range t.Legs {
		fees := new(big.Int)
		for i, leg := range t.Legs {
			if leg.ChainID == bearer.ChainID || !u.chainOf(leg).HasBroughtState() {
				fees.Add(fees, t.txs[i].Cost())
			}
		}
		if u.chainOf(bearer).hasSurety && u.Release() >= genesis.Release7 {
			most = min(most, fees.Uint64()*g.PenaltyMultiple)
		}
	}
	if got := t.Penalty.Uint64(); got < max(least, t.request.MinPenalty.Uint64()) || got > most {
		u.t.Errorf("promise %d has a penalty of %d wei, and should have %d to %d", t.Sequence, got, least, most)
	}
}

// judgeBacking checks that, with a new promise, no surety of its chains backs more than it holds.
func (u *users) judgeBacking(sold *ticket) {
	isOpen := func(leg promise.Leg) bool { return u.chainOf(leg).finalAt[leg.BlockNumber] == 0 }
	for i, c := range u.chains {
		if !c.hasSurety || !sold.HasLegOn(c.ChainID) {
			continue
		}
		var backed uint64
		for _, t := range u.tickets {
			isPending := u.Height < t.Deadline && slices.ContainsFunc(t.Legs, isOpen)
			mayBeCharged := slices.Contains(u.unstated, t) && (isPending || u.isBroken(t)) || t.statedAt != 0 && isPending
			mayBear := func(leg promise.Leg) bool {
				return leg.ChainID == c.ChainID && (c.HasBroughtState() || isOpen(leg) || u.isMissed(t, leg))
			}
			if mayBeCharged && slices.ContainsFunc(t.Legs, mayBear) {
				backed += t.Penalty.Uint64()
			}
		}
		if held := u.Transit.Chains[i].Surety.Amount.Uint64(); backed > held {
			u.t.Errorf("with promise %d, the surety of %s backs %d wei, and holds %d", sold.Sequence, c.Name, backed, held)
		}
	}
}

// judgeSureties checks that each surety has repaid no more than its chain has caused, and that together they have repaid all of that.
func (u *users) judgeSureties(count func(string)) {
	var least, most, repaid uint64
	mostOf := map[*chain]uint64{}
	for _, t := range u.tickets {
		if t.statedAt == 0 || !u.isBroken(t) {
			continue
		}
		bearers, isSure := map[*chain]bool{}, false
		for _, leg := range t.Legs {
			if c := u.chainOf(leg); c.HasBroughtState() || (c.hasSurety && u.isMissed(t, leg)) {
				bearers[c] = true
				isSure = isSure || c.HasBroughtState() || (u.isMissed(t, leg) && !u.troubled[t.statedAt])
			}
		}
		for c := range bearers {
			mostOf[c] += t.Penalty.Uint64()
		}
		if len(bearers) > 0 {
			most += t.Penalty.Uint64()
		}
		if isSure {
			least += t.Penalty.Uint64()
		}
	}
	for i, c := range u.chains {
		if !c.hasSurety {
			continue
		}
		lost := c.pledged - u.Transit.Chains[i].Surety.Amount.Uint64()
		if repaid += lost; lost > mostOf[c] {
			u.t.Errorf("the surety of %s has repaid %d wei, and its chain has caused at most %d", c.Name, lost, mostOf[c])
		} else if lost > 0 {
			count("a surety has repaid")
		}
	}
	if repaid < least || repaid > most {
		u.t.Errorf("the sureties have repaid %d wei, and their chains have caused %d to %d", repaid, least, most)
	}
}
