package machine

import (
	"bufio"
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

// A Mirror derives a chain's accounts from its public blocks, in memory. It checks every signature, and executes every
// transaction as the chain does. Of an EVM chain it runs no contract, but takes the credits that each block states.
type Mirror struct{ state *State }

// NewMirror returns a Mirror that begins with what api.StatePath has sent, or with the genesis if state is nil.
func NewMirror(g *genesis.Genesis, chain int, state *bufio.Reader) (*Mirror, error) {
	s, err := ReadFinalState(g, chain, state)
	if err == nil {
		err = s.checkOwner(&s.Head().Header)
	}
	return &Mirror{s}, err
}

// Head returns the last block's header and hash.
func (m *Mirror) Head() (protocol.Header, common.Hash) {
	return m.state.Head().Header, m.state.Head().Hash
}

// Account returns an account after the last block.
func (m *Mirror) Account(address common.Address) accounts.Account {
	return m.state.accounts.Get(address)
}

// Balances yields the balances after the last block, except for those that every address starts with.
func (m *Mirror) Balances(yield func(common.Address, uint256.Int) bool) {
	m.state.accounts.Balances(yield)
}

// Apply executes the next block, which must give its header. After an error the Mirror is of no use.
func (m *Mirror) Apply(b *PublicBlock) error {
	s, header := m.state, protocol.Header(b.Header)
	if header.Number != s.final+1 {
		return fmt.Errorf("block %d came in place of block %d", header.Number, s.final+1)
	}
	legs := &protocol.Legs{Block: header.Number, PeakGasLimit: math.MaxInt64} // Whatever settlement has accepted fits.
	for _, tx := range b.Txs {
		legs.Txs = append(legs.Txs, tx)
	}
	s.acceptLegs(&VerifiedLegs{Legs: legs}, noStore{}, new(Counts))
	seal := blockstore.Record{
		Prefix:  blockstore.Prefix{Start: protocol.Cursor{Block: header.Number}, Kind: blockstore.SealRecord},
		Header:  header,
		Outcome: blockstore.Outcome{FillerNonce: b.FillerNonce, Credits: evm.Credits(b.Credits)},
	}
	if s.replay(0, &seal, true) != nil || s.accounts.Digest() != header.StateDigest {
		return fmt.Errorf("the transactions of block %d do not give its header", header.Number)
	}
	s.Finalize(header.Number)
	return nil
}

// noStore is the Store of a Mirror, which only appends.
type noStore struct{ Store }

func (noStore) Append([]byte) uint64 { return 0 }

// A PublicBlock is a final block, with all that it takes to execute it. The answer to api.BlocksPath has one on each
// line.
type PublicBlock struct {
	Hash   common.Hash  `json:"hash"`
	Header genesis.Head `json:"header"`
	// FillerNonce and Credits are the blockstore.Outcome of an EVM chain's block.
	FillerNonce uint64        `json:"fillerNonce,omitzero"`
	Credits     hexutil.Bytes `json:"credits,omitempty"`
	// Txs has the signed transaction of each position. That of a void position is empty.
	Txs []hexutil.Bytes `json:"txs,omitzero"`
}
