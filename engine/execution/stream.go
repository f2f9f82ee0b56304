package execution

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// The engine keeps nothing for a reader of the results. The reader's cursor has a digest of what it was given, and each page begins
// by comparing that with the results of now. So a change is noticed by whichever node is asked next, however long after it.

// A page ends at about pageBytes of JSON, or after pageBlocks blocks.
const pageBytes, pageBlocks = 128 << 10, 1024

// markAfter returns the mark of some outcomes and the one that follows them. It covers only what is stored with a block.
func markAfter(earlier []outcome, o *outcome, blockTime uint64) api.ResultMark {
	mark, h := markOf(earlier), sha256.New()
	b := append(append(make([]byte, 0, 256), mark.Digest[:]...), o.receipt.TxHash[:]...)
	for _, n := range [...]uint64{blockTime, o.receipt.Status, o.receipt.GasUsed} {
		b = binary.AppendUvarint(b, n)
	}
	h.Write(append(b, o.failureDigest...))
	for _, log := range o.receipt.Logs {
		b = append(append(b[:0], log.Address[:]...), byte(len(log.Topics)))
		for _, topic := range log.Topics {
			b = append(b, topic[:]...)
		}
		h.Write(binary.AppendUvarint(b, uint64(len(log.Data))))
		h.Write(log.Data)
	}
	return api.ResultMark{Count: mark.Count + 1, Digest: [16]byte(h.Sum(b[:0]))}
}

func markOf(outcomes []outcome) api.ResultMark {
	if len(outcomes) == 0 {
		return api.ResultMark{}
	}
	return outcomes[len(outcomes)-1].mark
}

// A markCache has the marks of whole blocks that are not recent, by their hashes.
type markCache = lru.Cache[common.Hash, api.ResultMark]

func newMarkCache() *markCache {
	return lru.NewCache[common.Hash, api.ResultMark](4 * api.MaxCursorBlocks)
}

// ResultsAfter implements engineapi.MethodResultsAfter.
func (r *Reads) ResultsAfter(ctx context.Context, from *api.ResultCursor, final hexutil.Uint64, finalHash common.Hash) (*api.ResultsPage, error) {
	waiting, cancel := context.WithTimeout(ctx, engineapi.ResultsWait)
	defer cancel()
	for e := r.engine; ; {
		e.mu.Lock()
		p, err, changed := &pager{pendingState: e.pending, engine: e, recent: e.recent, marks: r.marks}, e.err, e.changed
		e.mu.Unlock()
		if err == nil && p.sealedNumber() < uint64(final) && e.chain.GetCanonicalHash(uint64(final)) == finalHash {
			// The pending state stays as it is for as long as the executor has a backlog, while blocks become final.
			p.pendingState = new(pendingState)
			p.view, err = e.viewOf(finalHash)
		}
		if err == nil {
			err = p.read(ctx, from, uint64(final), finalHash)
		}
		if err != nil {
			return nil, notReadyError{err}
		}
		if from == nil || !p.page.IsAtHead || p.page.RemovedFrom != 0 || !p.page.Next.Equal(from) {
			return &p.page, nil
		}
		select {
		case <-changed:
		case <-waiting.Done():
			return &p.page, nil
		}
	}
}

// A pager makes one page.
type pager struct {
	*pendingState
	recent []sealedBlock
	engine *Engine
	marks  *markCache
	// final is a final block that the pending state rests on, or 0.
	final uint64
	page  api.ResultsPage
	bytes int
}

func (p *pager) read(ctx context.Context, from *api.ResultCursor, final uint64, finalHash common.Hash) error {
	if final <= p.sealedNumber() {
		if header, err := p.headerAt(final); err != nil || header.Hash() != finalHash {
			return errors.New("the engine lacks the final block")
		}
		p.final = final
	} else if from == nil {
		return errors.New("the engine is behind the final block")
	}
	if from == nil {
		p.page.Next = api.ResultCursorAt(final + 1)
		return p.advance(ctx, func(uint64, int, *outcome) error { return nil })
	}
	p.page.Next = &api.ResultCursor{First: from.First, Marks: slices.Clone(from.Marks)}
	if isChecked, err := p.checkMarks(ctx); !isChecked {
		return err
	}
	return p.advance(ctx, p.add)
}

// checkMarks takes the cursor back to the start of the first block whose mark is false. It reports false if the engine has yet to
// get as far as the cursor.
func (p *pager) checkMarks(ctx context.Context) (bool, error) {
	cursor := p.page.Next
	for i, mark := range cursor.Marks {
		number := cursor.First + uint64(i)
		now, isWhole, err := p.markAt(number, mark.Count, i == len(cursor.Marks)-1)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return false, err
		}
		mayYetMatch := now.Count < mark.Count || now == mark && i < len(cursor.Marks)-1
		switch {
		case !isWhole && mayYetMatch, number > p.header().Number.Uint64():
			return false, nil
		case now != mark:
			p.page.RemovedFrom, cursor.Marks = hexutil.Uint64(number), append(cursor.Marks[:i], api.ResultMark{})
			return true, nil
		}
	}
	return true, nil
}

// markAt returns the mark of a block's results so far. For a cursor's last block, it counts no more of them than the cursor.
func (p *pager) markAt(number uint64, count uint32, isLast bool) (_ api.ResultMark, isWhole bool, _ error) {
	if !isLast && number <= p.sealedNumber() {
		if header, err := p.headerAt(number); err == nil {
			if mark, isKept := p.marks.Get(header.Hash()); isKept {
				return mark, true, nil
			}
		}
	}
	outcomes, isWhole, err := p.resultsOf(number)
	if isLast {
		outcomes = outcomes[:min(len(outcomes), int(count))]
	}
	return markOf(outcomes), isWhole, err
}

// advance passes the results after the cursor to take, and moves the cursor, until the page is full.
func (p *pager) advance(ctx context.Context, take func(number uint64, position int, o *outcome) error) error {
	cursor := p.page.Next
	for range pageBlocks {
		for len(cursor.Marks) > 1 && cursor.First <= p.final {
			cursor.First, cursor.Marks = cursor.First+1, cursor.Marks[1:]
		}
		p.page.FinalBlock = hexutil.Uint64(min(p.final, cursor.First-1))
		last := len(cursor.Marks) - 1
		number, mark := cursor.First+uint64(last), &cursor.Marks[last]
		outcomes, isWhole, err := p.resultsOf(number)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		for position := int(mark.Count); position < len(outcomes); position++ {
			if p.bytes >= pageBytes {
				return nil
			}
			if err := take(number, position, &outcomes[position]); err != nil {
				return err
			}
			*mark = outcomes[position].mark
		}
		if !isWhole || len(cursor.Marks) == api.MaxCursorBlocks {
			p.page.IsAtHead = true
			return nil
		}
		cursor.Marks = append(cursor.Marks, api.ResultMark{})
	}
	return nil
}

// add puts an outcome on the page, unless it is that of a filler.
func (p *pager) add(number uint64, position int, kept *outcome) (err error) {
	o := *kept
	if o.storedIn != nil {
		if o.receipt, err = o.storedIn.receipt(position); err != nil {
			return err
		}
	}
	if len(o.leg.Raw) == 0 {
		if o.leg.From, err = types.Sender(types.LatestSigner(p.chain.Config()), o.tx); err != nil || o.leg.From == genesis.Filler {
			return err
		}
	}
	addresses := []common.Address{o.leg.From, o.receipt.ContractAddress}
	if to := o.tx.To(); to != nil {
		addresses[1] = *to
	}
	for _, log := range o.receipt.Logs {
		addresses = append(addresses, log.Address)
	}
	slices.SortFunc(addresses, common.Address.Cmp)
	addresses = slices.Compact(addresses)
	encoded, err := json.Marshal(api.PlacedResult{
		BlockNumber: hexutil.Uint64(number), Position: hexutil.Uint64(position), TxHash: o.receipt.TxHash, Result: o.encode(),
	})
	p.page.Results = append(p.page.Results, api.PagedResult{Addresses: addresses, Encoded: encoded})
	p.bytes += len(encoded) + 2*common.AddressLength*len(addresses)
	return err
}

// resultsOf returns those outcomes of a block that no forecast can change, and whether no more will follow.
func (p *pager) resultsOf(number uint64) (_ []outcome, isWhole bool, _ error) {
	if number > p.sealedNumber() {
		i := number - p.sealedNumber() - 1
		if i >= uint64(len(p.certain)) {
			return nil, false, nil
		}
		return p.outcomes[i][:p.certain[i]], slices.ContainsFunc(p.certain[i+1:], func(count int) bool { return count > 0 }), nil
	}
	if outcomes, isRecent := p.recentOutcomes(number, p.recent); isRecent {
		return outcomes, true, nil
	}
	header, err := p.headerAt(number)
	if err != nil || header.GasUsed == 0 {
		return nil, true, err
	}
	outcomes, err := p.storedOutcomes(header)
	return outcomes, true, err
}

// storedOutcomes returns those of a block in the database.
func (p *pager) storedOutcomes(header *types.Header) ([]outcome, error) {
	b, err := p.engine.storedBlock(header.Number.Uint64(), header.Hash())
	if err != nil {
		return nil, err
	}
	outcomes, err := b.outcomes()
	if err == nil {
		p.marks.Add(b.Hash(), markOf(outcomes))
	}
	return outcomes, err
}
