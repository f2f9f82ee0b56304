package execution

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/eth/filters"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// PendingLogs returns the logs that some criteria select, from a block up to the last leg that has run.
func (r *Reads) PendingLogs(ctx context.Context, from hexutil.Uint64, criteria api.LogCriteria) ([]api.PendingLog, error) {
	pending, err := r.engine.pendingState()
	if err != nil {
		return nil, notReadyError{err}
	}
	found, bytes := []api.PendingLog{}, 0
	for number := uint64(from); number <= pending.header().Number.Uint64(); number++ {
		receipts, err := pending.receipts(number)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, notReadyError{err}
		}
		for _, receipt := range receipts {
			for _, log := range receipt.Logs {
				if !criteria.Matches(log) {
					continue
				}
				found, bytes = append(found, api.PendingLogOf(log)), bytes+len(log.Data)
				if len(found) > engineapi.MaxPendingLogs || bytes > engineapi.MaxPendingLogBytes {
					return nil, tooManyLogsError{errors.New("too many logs")}
				}
			}
		}
	}
	return found, nil
}

// receipts returns those of an open block so far, or of a sealed one.
func (p *pendingState) receipts(number uint64) (receipts types.Receipts, err error) {
	if sealed := p.headers[0].Number.Uint64(); number > sealed {
		for _, o := range p.outcomes[number-sealed-1] {
			receipts = append(receipts, o.receipt)
		}
		return receipts, nil
	}
	header, err := p.headerAt(number)
	if err != nil || header.GasUsed == 0 {
		return nil, err
	}
	if receipts = p.chain.GetReceiptsByHash(header.Hash()); receipts == nil {
		return nil, fmt.Errorf("the receipts of block %d cannot be read", number)
	}
	return receipts, nil
}

type tooManyLogsError struct{ error }

func (tooManyLogsError) ErrorCode() int { return engineapi.CodeTooManyLogs }

// NewLogSearch returns the library's search of logs. It keeps the bodies of only a few blocks, where the library would keep 256 of any size.
func NewLogSearch(backend filters.Backend) *filters.FilterAPI {
	const cachedBlocks = 8
	config := filters.Config{LogCacheSize: cachedBlocks, LogQueryLimit: ethconfig.Defaults.LogQueryLimit}
	return filters.NewFilterAPI(filters.NewFilterSystem(uncachedBodies{backend}, config))
}

type uncachedBodies struct{ filters.Backend }

func (b uncachedBodies) GetBody(_ context.Context, hash common.Hash, number rpc.BlockNumber) (*types.Body, error) {
	if body := rawdb.ReadBody(b.ChainDb(), hash, uint64(number)); body != nil {
		return body, nil
	}
	return nil, notReadyError{fmt.Errorf("the engine lacks the body of block %d", number)}
}
