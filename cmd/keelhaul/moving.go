package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/chain/moving"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"
	"github.com/keelhaul/keelhaul/promise"
)

// importFlags let add-chain bring the state of a running EVM chain.
type importFlags struct {
	Import           string               `and:"import" type:"existingfile" placeholder:"FILE" help:"With --evm: begin with the state in this output of geth dump."`
	StateRoot        common.Hash          `and:"import" placeholder:"HASH" help:"The stateRoot of the block after which --import was dumped."`
	Number           *promise.BlockNumber `placeholder:"N" help:"With --import: the number of that block, from which the chain counts on. With 0 it starts again. Needed if contracts read block.number."`
	Timestamp        *uint64              `placeholder:"SECONDS" help:"With --import: the timestamp of that block. Needed if contracts read the time, and the chain lacks the contract of EIP-4788, which tells it."`
	ClearDelegations bool                 `help:"With --import: remove the code that accounts have delegated by EIP-7702."`

	// refusalIfNew is set by read. It does not hold for the repeat of a chain that has joined, whose past can no longer change.
	refusalIfNew error
}

// read returns the checked state, or nil if the chain brings none.
func (f *importFlags) read(isEVM bool) (*moving.Import, error) {
	switch {
	case f.Import == "" && !f.ClearDelegations && f.Number == nil && f.Timestamp == nil:
		return nil, nil
	case f.Import == "" || !isEVM:
		return nil, errors.New("--import needs --evm, and --clear-delegations, --number and --timestamp need --import")
	}
	file, err := os.Open(f.Import)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	dump, err := evm.ReadDump(textfile.NewReader(file), f.StateRoot, func(accounts int) {
		if accounts%200_000 == 0 {
			fmt.Printf("Read %d accounts.\n", accounts)
		}
	})
	if err == nil {
		err = dump.Adapt(f.ClearDelegations)
	}
	if errors.Is(err, evm.ErrDelegated) {
		err = fmt.Errorf("%w; have its owner revoke that, or add --clear-delegations", err)
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot be imported, and nothing was changed: %w", f.Import, err)
	}
	f.refusalIfNew = nil
	if err := f.checkWhatGoesBack(dump); err != nil {
		f.refusalIfNew = fmt.Errorf("%s cannot be imported, and nothing was changed: %w", f.Import, err)
	}
	brought := moving.NewImport(dump)
	fmt.Printf("The state matches its root. %d accounts without code hold %s of the chain's own ether.\n", brought.Senders, inEther(brought.Ether.ToBig()))
	if !dump.Dropped.IsZero() {
		fmt.Printf("%s more were at the addresses of Keelhaul's vaults and filler, which begin anew.\n", inEther(dump.Dropped.ToBig()))
	}
	if f.Number != nil {
		brought.Number = *f.Number
	}
	if f.Timestamp != nil {
		brought.LastTime = max(brought.LastTime, *f.Timestamp)
	}
	return brought, nil
}

// checkWhatGoesBack refuses a state with contracts that would see the time or the block's number go back unawares.
func (f *importFlags) checkWhatGoesBack(dump *evm.Dump) error {
	named := func(list []common.Address) string {
		const most = 20
		if len(list) > most {
			return fmt.Sprintf("%v and %d more", list[:most], len(list)-most)
		}
		return fmt.Sprint(list)
	}
	var problems []error
	if readers := dump.Readers[evm.ReadsTime]; len(readers) > 0 && dump.LastTime == 0 && f.Timestamp == nil {
		problems = append(problems, fmt.Errorf("the contracts %s read the time, which must not go back; add --timestamp with that of the dump's block", named(readers)))
	}
	if readers := dump.Readers[evm.ReadsNumber]; len(readers) > 0 && f.Number == nil {
		problems = append(problems, fmt.Errorf("the contracts %s read block.number, which must not go back; add --number with that of the dump's block", named(readers)))
	}
	return errors.Join(problems...)
}

// awaitTime waits until a new chain's first block would be later than a timestamp, or fails if that takes long.
func awaitTime(ctx context.Context, last uint64) error {
	const longestWait = 15 * time.Second
	from := time.Unix(int64(min(last, math.MaxUint32*32))+1, 0)
	if time.Until(from) > longestWait {
		return fmt.Errorf("nothing was changed, because the old chain's last block is ahead of the clock, and its contracts would see time "+
			"go back; run this command again from %s on", from.UTC().Format(time.RFC3339))
	}
	if time.Until(from) > 0 {
		rpcclient.Sleep(ctx, time.Until(from))
	}
	return ctx.Err()
}
