package store

import (
	"bufio"
	"bytes"
	"context"
	"iter"
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A record that is damaged on every disk is seldom damaged at the same bytes. So what is left of the copies can give it back.

const (
	// disputeGap is how many undisputed bytes part two disputes. Fewer may agree by chance, within one damaged sector.
	disputeGap = 64
	// maxTries bounds the choices among the copies that are held against the checksum.
	maxTries = 256
	// maxFailedPages bounds the vain searches for a page, whose checksum may be damaged or missing.
	maxFailedPages = 4
)

// Mend returns a damaged record, from its remains here and at the peers, or nil. Only a checksum of 32 bits vouches for the
// result, so the log's owner must check it as it does a peer's record.
func (l *Log) Mend(ctx context.Context, number uint64, peers []Peer) []byte {
	own := l.Remains(number)
	if own.Length == 0 {
		return nil
	}
	all := [][]byte{own.Bytes}
	for _, peer := range peers {
		_ = ask(ctx, peer, Span{First: number, Last: number}, func(in *bufio.Reader) error { // The others may be enough.
			if intact, err := readItem(in); err != nil || intact != nil { // That one is for Repair.
				return err
			}
			remains, err := readItem(in)
			all = append(all, remains)
			return err
		})
	}
	return mendFrom(&own, all)
}

// MendAmong is Mend for logs that are all at hand. It yields a result for each whose own remains lead to one.
func MendAmong(logs []*Log, number uint64) iter.Seq[[]byte] {
	var remains []disk.Remains
	var all [][]byte
	for _, l := range logs {
		r := l.Remains(number)
		remains, all = append(remains, r), append(all, r.Bytes)
	}
	return func(yield func([]byte) bool) {
		for i := range remains {
			if remains[i].Length == 0 {
				continue
			}
			if record := mendFrom(&remains[i], all); record != nil && !yield(record) {
				return
			}
		}
	}
}

// mendFrom returns the record that own describes, from the bytes of some holes that end with it, or nil.
func mendFrom(own *disk.Remains, holes [][]byte) []byte {
	var copies [][]byte
	for _, hole := range holes {
		if len(hole) >= own.Length {
			copies = append(copies, hole[len(hole)-own.Length:])
		}
	}
	if record := Combine(copies, own.Matches, int(own.ToPage)); record != nil {
		return record
	}
	return Rescue(copies, own)
}

// Rescue is for copies of own that Combine has not mended. Its result may only have the right checksum, as that of Solve.
func Rescue(copies [][]byte, own *disk.Remains) []byte {
	if len(own.PageSums) > 0 {
		start, rests := mendPages(copies, own)
		ofRest := own.After(start)
		if rest := mendAnyhow(rests, ofRest.Mismatch, own.ToPage); rest != nil {
			return slices.Concat(start, rest)
		}
	}
	return Solve(copies, own.Mismatch, int(own.ToPage))
}

func mendAnyhow(copies [][]byte, mismatch func([]byte) uint32, toPage uint16) []byte {
	if mended := Combine(copies, func(b []byte) bool { return mismatch(b) == 0 }, int(toPage)); mended != nil {
		return mended
	}
	return Solve(copies, mismatch, int(toPage))
}

// mendPages mends each page that has a checksum by itself, which leaves few choices. It returns the record up to the first page that
// is not mended, and the rest of each copy, with any later pages that are.
func mendPages(copies [][]byte, own *disk.Remains) (start []byte, rests [][]byte) {
	for _, c := range copies {
		rests = append(rests, slices.Clone(c))
	}
	mended, failures := 0, 0
	for i := 0; i < len(own.PageSums) && failures < maxFailedPages; i++ {
		var pages [][]byte
		for _, c := range rests {
			pages = append(pages, c[i*pageBytes:][:pageBytes])
		}
		page := mendAnyhow(pages, func(page []byte) uint32 { return own.PageMismatch(i, page) }, own.ToPage)
		if page == nil {
			failures++
		} else if failures == 0 {
			mended += pageBytes
		}
		for _, damaged := range pages {
			copy(damaged, page)
		}
	}
	start = rests[0][:mended]
	for i := range rests {
		rests[i] = rests[i][mended:]
	}
	return start, rests
}

// Combine returns the record that matches, from damaged copies of one length, or nil. It lets the copies vote. A lost sector
// reads as zeros, and two of them agree, so in a second round zeros have no vote. Garbled sectors that overlap leave no
// majority at all, so at last it splices the copies. pageStarts are places in the record where a page is known to begin on some disk.
func Combine(copies [][]byte, matches func([]byte) bool, pageStarts ...int) []byte {
	if record := combineByVotes(copies, matches, true); record != nil {
		return record
	}
	if record := combineByVotes(copies, matches, false); record != nil {
		return record
	}
	return splice(copies, matches, pageStarts)
}

// combineByVotes takes each byte from most of the copies. Where they have no majority, it tries each copy's bytes.
func combineByVotes(copies [][]byte, matches func([]byte) bool, zerosVote bool) []byte {
	record := slices.Clone(copies[0])
	var disputes [][2]int // the start and the end of each
	for at := range record {
		value, hasMajority := majorityAt(copies, at, zerosVote)
		switch last := len(disputes) - 1; {
		case hasMajority:
			record[at] = value
		case last >= 0 && at-disputes[last][1] < disputeGap:
			disputes[last][1] = at + 1
		default:
			disputes = append(disputes, [2]int{at, at + 1})
		}
	}
	for try := range maxTries {
		choices := try
		for _, d := range disputes {
			copy(record[d[0]:d[1]], copies[choices%len(copies)][d[0]:])
			choices /= len(copies)
		}
		if choices > 0 || (try > 0 && len(copies) == 1) {
			break
		}
		if matches(record) {
			return record
		}
	}
	return nil
}

func majorityAt(copies [][]byte, at int, zerosVote bool) (value byte, hasMajority bool) {
	votes := make([]byte, 0, 16) // This stays on the stack.
	for _, c := range copies {
		if zerosVote || c[at] != 0 {
			votes = append(votes, c[at])
		}
	}
	for _, candidate := range votes {
		if 2*bytes.Count(votes, []byte{candidate}) > len(votes) {
			return candidate, true
		}
	}
	return 0, len(votes) == 0
}
