package machine

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// What a chain does by the time of day lasts: a block that is sealed or closed never opens again, and a gap stays. So the
// chain follows its host's wall clock only while that runs evenly. After a step, it counts on by the monotonic clock, and
// goes toward the wall clock only as far as the sequencers and settlement have gone. See journal/chains-clock.md.

// clockTolerance is the largest step that a chain follows on its host's word. Taking such a step back closes the chain
// for about two seconds, since a block may be protocol.MaxCutoff ahead.
const clockTolerance = 6 * time.Second

// A reading is what some clock showed at a moment of this process.
type reading struct {
	shown time.Time // has no monotonic part
	at    time.Time // zero if there is no reading
}

// on returns what that clock shows at another moment, if it runs evenly.
func (r reading) on(moment time.Time) time.Time { return r.shown.Add(moment.Sub(r.at)) }

// A clock tells a chain the time of day.
type clock struct {
	// believed is the chain's time. It is only a guess until isSet.
	believed reading
	isSet    bool
	// settlement is the time of the newest settlement block, as of when the chain first heard of that.
	settlement reading
}

// ms returns the chain's time at a moment of this process, in Unix milliseconds.
func (k *clock) ms(moment time.Time) int64 {
	if k.believed.at.IsZero() {
		return moment.UnixMilli()
	}
	return k.believed.on(moment).UnixMilli()
}

// msBySettlementsWord is ms, but no later than settlement's time.
func (k *clock) msBySettlementsWord(now time.Time) int64 {
	if k.settlement.at.IsZero() {
		return 0
	}
	return slices.MinFunc([]time.Time{k.believed.on(now), k.settlement.on(now)}, time.Time.Compare).UnixMilli()
}

// hostError returns how far the host's wall clock was ahead of the chain's time, when they were last compared.
func (k *clock) hostError() time.Duration { return k.believed.at.Round(0).Sub(k.believed.shown) }

// isInDoubt reports whether the chain has doubted its host's clock since the start, and has found no better one.
func (k *clock) isInDoubt() bool { return !k.isSet && k.hostError() != 0 }

func (k *clock) noteSettlement(now time.Time, status *protocol.SettlementStatus, g *genesis.Genesis) {
	notice := protocol.NoticeMs(g)
	if status.AnnouncedMs <= notice { // The member has yet to apply a block.
		return
	}
	if shown := time.UnixMilli(int64(status.AnnouncedMs - notice)); !shown.Equal(k.settlement.shown) {
		k.settlement = reading{shown, now}
	}
}

// readClock sets the chain's time.
func (c *Chain) readClock(now time.Time) {
	k, wall := &c.clock, now.Round(0)
	believed := k.believed.on(now)
	switch {
	case !k.isSet:
		believed, k.isSet = firstTime(wall, c.otherTimes(now))
	case !isNear(believed, wall):
		believed = timeAfterStep(believed, wall, c.otherTimes(now))
	default:
		believed = wall
	}
	k.believed = reading{believed, now}
}

// firstTime chooses among the host's time and the other roles', and reports whether two of them bear the result out.
func firstTime(wall time.Time, others []time.Time) (chosen time.Time, isBorneOut bool) {
	if slices.ContainsFunc(others, func(other time.Time) bool { return isNear(other, wall) }) {
		return wall, true
	}
	all := append(others, wall)
	slices.SortFunc(all, time.Time.Compare)
	return all[(len(all)-1)/2], len(all) > 2 // Of two, the earlier does less harm.
}

// timeAfterStep goes from the counted time toward the wall clock, as far as every other role has gone. One role's word
// is not enough, since settlement's leader may share the chain's host.
func timeAfterStep(counted, wall time.Time, others []time.Time) time.Time {
	if len(others) == 0 {
		return counted
	}
	all := append(others, wall)
	earliest, latest := slices.MinFunc(all, time.Time.Compare), slices.MaxFunc(all, time.Time.Compare)
	switch {
	case counted.Before(earliest):
		return earliest
	case counted.After(latest):
		return latest
	}
	return counted
}

// otherTimes returns the time of most sequencers and that of settlement, as far as the chain has lately heard them.
// Settlement's counts for as long as the chain has no time of its own.
func (c *Chain) otherTimes(now time.Time) (times []time.Time) {
	var sequencers []time.Time
	for _, r := range c.sources.replicas {
		if r.isHeard() && now.Sub(r.lastPingAt) <= pingLifetime {
			sequencers = append(sequencers, reading{time.UnixMilli(int64(r.lastPing.SentMs)), r.lastPingAt}.on(now))
		}
	}
	if majority := len(c.sources.replicas)/2 + 1; len(sequencers) >= majority {
		slices.SortFunc(sequencers, time.Time.Compare)
		times = append(times, sequencers[len(sequencers)-majority])
	}
	lifetime := pingLifetime + time.Duration(c.state.genesis.SettlementBlockMs)*time.Millisecond
	if r := c.clock.settlement; !r.at.IsZero() && (!c.clock.isSet || now.Sub(r.at) <= lifetime) {
		times = append(times, r.on(now))
	}
	return times
}

func isNear(a, b time.Time) bool { return a.Sub(b).Abs() <= clockTolerance }
