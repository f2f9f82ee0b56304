package history

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A Reader is a History on disk. Its streams end early on an error, so the caller must check Err after reading them.
type Reader struct {
	History
	parts []part // by share
	err   error
}

// A part is the history of one load generator.
type part struct {
	dir string
	manifest
}

// Open joins the histories of all the load generators of one run, given in any order.
func Open(dirs ...string) (*Reader, error) {
	r := new(Reader)
	for _, dir := range dirs {
		p, err := openPart(dir)
		if err != nil {
			return nil, err
		}
		r.parts = append(r.parts, p)
	}
	slices.SortFunc(r.parts, func(a, b part) int { return cmp.Compare(a.Share, b.Share) })
	first := r.parts[0]
	for i, p := range r.parts {
		sameNetwork := p.Genesis.Hash() == first.Genesis.Hash()
		if p.StartMs != first.StartMs || !sameNetwork || !reflect.DeepEqual(p.Workload, first.Workload) {
			return nil, fmt.Errorf("%s and %s differ in start, network, workload or seed; name the histories of one run",
				first.dir, p.dir)
		}
		if p.Share != i || p.Shares != len(dirs) {
			return nil, fmt.Errorf("%s is share %d of %d; name the history of every share, once",
				p.dir, p.Share+1, p.Shares)
		}
	}
	if changed := first.Registry; changed != nil && len(changed.Chains) >= len(first.Genesis.Chains) {
		own := changed.Chains[:len(first.Genesis.Chains)]
		first.Genesis = first.Genesis.With(&genesis.Registry{Version: changed.Version, Chains: own})
	}
	r.History = History{
		Run:          first.Run,
		Requests:     merged(r, requestsStream, (*Request).Done),
		Usage:        merged(r, usageStream, func(u *Usage) Time { return u.At }),
		Settlement:   stream[Settlement](r, first, settlementStream),
		Observations: stream[Observation](r, first, observationsStream),
		Collateral:   stream[Collateral](r, first, collateralStream),
		Balances:     stream[Balance](r, first, balancesStream),
	}
	for _, chain := range first.Genesis.Chains {
		r.Blocks = append(r.Blocks, stream[Block](r, first, blocksStream+chain.Name))
	}
	return r, nil
}

// Err returns what went wrong in reading the streams so far.
func (r *Reader) Err() error { return r.err }

func openPart(dir string) (part, error) {
	p := part{dir: dir}
	text, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err == nil {
		err = json.Unmarshal(text, &p.manifest)
	}
	switch {
	case err != nil:
		return p, fmt.Errorf("%w; name the history of a run that keelhaul bench finished", err)
	case p.Format != format || p.Genesis == nil || p.Workload == nil:
		return p, fmt.Errorf("%s is not a history of format %d; audit it with the version that wrote it", dir, format)
	}
	return p, nil
}

// stream returns the named stream of one part. It records any error in r.err.
func stream[T any](r *Reader, p part, name string) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		path := filepath.Join(p.dir, name)
		if err := readItems(path, p.Counts[name], yield); err != nil {
			r.err = errors.Join(
				r.err, fmt.Errorf("%s is damaged; copy it again from where the run was made: %w", path, err),
			)
		}
	}
}

// readItems yields the items of the log at path. It fails if the log holds fewer than count items.
func readItems[T any](path string, count uint64, yield func(*T) bool) error {
	if count == 0 {
		return nil
	}
	log, err := disk.Open(path, disk.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer log.Close()
	for number := uint64(0); count > 0; number++ {
		chunk, err := log.Read(number)
		if err != nil {
			return err
		}
		items := rlp.NewStream(bytes.NewReader(chunk), 0)
		for {
			item := new(T)
			err := items.Decode(item)
			if err == io.EOF {
				break
			}
			if err != nil {
				return err
			}
			if !yield(item) {
				return nil
			}
			count--
		}
	}
	return nil
}

// merged interleaves the named stream of all shares, in order of time.
func merged[T any](r *Reader, name string, at func(*T) Time) iter.Seq[*T] {
	all := stream[T](r, r.parts[0], name)
	for _, p := range r.parts[1:] {
		all = interleave(all, stream[T](r, p, name), at)
	}
	return all
}

// interleave merges two streams that are each in order of time. Of two items with equal times, that of a comes first.
func interleave[T any](a, b iter.Seq[*T], at func(*T) Time) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		pull, stop := iter.Pull(b)
		defer stop()
		next, ok := pull()
		for item := range a {
			for ok && at(next) < at(item) {
				if !yield(next) {
					return
				}
				next, ok = pull()
			}
			if !yield(item) {
				return
			}
		}
		for ok && yield(next) {
			next, ok = pull()
		}
	}
}
