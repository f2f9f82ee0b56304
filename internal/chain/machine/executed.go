package machine

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// gasDone returns how much of an unsealed block's gas counts as done. What its seal may take does not.
func (c *Chain) gasDone(b *Block) uint64 {
	executed := min(b.Header.GasUsed, c.engine.Executed(b.Header.Number))
	return executed - executed/genesis.SealSpeedup
}

// describeExecuted returns Pong.Executed.
func (c *Chain) describeExecuted() *protocol.Executed {
	s := c.state
	if !s.Rules().IsEVM() || c.engine.Err() != nil {
		return nil
	}
	done := &protocol.Executed{Sealed: s.Head().Header.Number}
	for _, b := range s.unsealed {
		done.Gas += c.gasDone(b)
	}
	return done
}

// describeCredited returns Pong.Credited, for the sealed blocks that are not final.
func (s *State) describeCredited(senders []common.Address) *protocol.Credited {
	if !s.Rules().IsEVM() || len(senders) == 0 || len(senders) > protocol.MaxCreditedSenders {
		return nil
	}
	sums := make(map[common.Address]*uint256.Int, len(senders))
	for _, sender := range senders {
		sums[sender] = new(uint256.Int)
	}
	head := s.Head().Header.Number
	credited := &protocol.Credited{After: head, Through: head}
	for _, b := range slices.Backward(s.sealed) {
		if b.execution == nil { // It is final.
			break
		}
		credited.After--
		for _, credits := range []evm.Credits{b.Header.Credits(s.genesis), b.execution.Credits} {
			for address, amount := range credits.All {
				if sum := sums[address]; sum != nil {
					sum.Add(sum, &amount)
				}
			}
		}
	}
	var encoded evm.Credits
	for _, sender := range senders {
		encoded = encoded.Append(sender, sums[sender])
	}
	credited.Sums = string(encoded)
	return credited
}

// isFullForEthereum reports whether one more position might make an unsealed EVM block invalid, by its size or by its base fee.
// No honest sequencer fills a block that far, since it counts a void position's leg, where the chain counts nothing.
func (b *Block) isFullForEthereum() bool {
	const fillerBytes, bytesAroundALeg, bytesAroundAllLegs = 112, 4, 64 << 10
	positions := uint64(len(b.Hashes))
	voids := positions - b.transfers.count()
	gas := b.Header.GasUsed + voids*params.TxGas + ethtx.MaxGas
	bytes := b.bytes + voids*fillerBytes + positions*bytesAroundALeg + ethtx.MaxBytes + bytesAroundAllLegs
	return gas > evm.HeaderGasLimit/2 || bytes > params.MaxBlockSize
}

func (list transferList) count() uint64 {
	if len(list) == 0 {
		return 0
	}
	return uint64((len(list)-1)*transfersPerPage + len(list[len(list)-1]))
}
