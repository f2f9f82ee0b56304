package genesis

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// A Succession is the part of a successor's genesis that ties it to the networks whose place it takes. A successor
// continues their chains, keeps their balances, and pays their receipts. keelhaul recover writes it.
type Succession struct {
	// Nonce is random, so that no two successors have the same genesis.
	Nonce common.Hash `json:"nonce"`
	// Predecessors lists the earlier networks, from the first one on.
	Predecessors []Predecessor `json:"predecessors"`
	// Heads has the last inherited block of each chain, which is final from the start.
	Heads []Head `json:"heads"`
	// Era is the era in which the sequencers start, and FirstSequence the first number that they promise. Both lie
	// beyond all that the inherited disks know.
	Era           uint64           `json:"era"`
	FirstSequence promise.Sequence `json:"firstSequence"`
	// Paused has the IDs of the chains that start paused.
	Paused []uint64 `json:"paused,omitempty"`
	// ClaimsUntil is the last settlement block that takes the predecessors' receipts.
	ClaimsUntil uint64 `json:"claimsUntil"`
	// InheritanceHash is the SHA-256 of the inheritance file, which holds a record.Inheritance.
	InheritanceHash common.Hash `json:"inheritanceHash"`

	// inheritance is that file. It can be large, so only the nodes and commands that judge the record load it.
	inheritance []byte
}

// A Predecessor is an earlier network, with what it takes to verify its receipts.
type Predecessor struct {
	Genesis common.Hash `json:"genesis"`
	// Signers lists every key that the surviving record knows, or that a lost block may have added.
	Signers []OldSigner `json:"signers"`
	// EndMs is when the network was replaced, in Unix milliseconds.
	EndMs int64 `json:"endMs"`
	// Ends has the blocks from which the next network continued its chains. Those of the last predecessor are the Heads instead.
	// It is empty if a release before 5 has replaced that next network.
	Ends []End `json:"ends,omitempty"`
}

// An End names the last block of a chain that a successor has inherited.
type End struct {
	Number promise.BlockNumber `json:"number"`
	Hash   common.Hash         `json:"hash"`
}

// An OldSigner is a predecessor's key. Its receipts bind if their deadline is at most LastDeadline.
type OldSigner struct {
	Address      common.Address `json:"address"`
	LastDeadline uint64         `json:"lastDeadline,string"`
}

// A Head is the header of a chain's block. It has the fields of protocol.Header.
type Head struct {
	ChainID     uint64              `json:"chainId"`
	Number      promise.BlockNumber `json:"number"`
	ParentHash  common.Hash         `json:"parentHash"`
	TxRoot      common.Hash         `json:"txRoot"`
	StateDigest common.Hash         `json:"stateDigest"`
	GasUsed     uint64              `json:"gasUsed"`

	GasLimit     uint64         `json:"gasLimit,omitzero"`
	FeeRecipient common.Address `json:"feeRecipient,omitzero"`
	Executed     EncodedHeader  `json:"executed,omitzero"`
	DelayMs      uint64         `json:"delayMs,omitzero"`

	Payments EncodedPayments `json:"payments,omitzero"`
}

// EncodedPayments is the RLP of a payments.Payments, which is held and printed as an EncodedHeader is.
type EncodedPayments = EncodedHeader

// Origin returns the hash of the genesis under which the chains began.
func (g *Genesis) Origin() common.Hash {
	if g.Succession != nil {
		return g.Succession.Predecessors[0].Genesis
	}
	return g.Hash()
}

// SetInheritance gives the genesis the content of its inheritance file.
func (s *Succession) SetInheritance(content []byte) error {
	if sha256.Sum256(content) != s.InheritanceHash {
		return errors.New("it is damaged, or belongs to another genesis")
	}
	s.inheritance = content
	return nil
}

// Inheritance returns what SetInheritance accepted, or nil.
func (s *Succession) Inheritance() []byte { return s.inheritance }

// validate reports a Succession that does not fit the chains. It accepts nil.
func (s *Succession) validate(chains []Chain) error {
	if s == nil {
		return nil
	}
	const advice = "use the genesis that keelhaul recover wrote"
	if len(s.Predecessors) == 0 || s.Era == 0 || s.FirstSequence == 0 || s.ClaimsUntil == 0 {
		return errors.New("succession lacks predecessors, era, firstSequence or claimsUntil; " + advice)
	}
	if len(s.Heads) != len(chains) {
		return errors.New("succession.heads needs one block for each chain; " + advice)
	}
	for i, c := range chains {
		if s.Heads[i].ChainID != c.ChainID {
			return fmt.Errorf("succession.heads[%d] is no block of %s; %s", i, c.Name, advice)
		}
	}
	return nil
}

// WasOldSigner reports whether a key was a signer of one of the network's predecessors.
func (g *Genesis) WasOldSigner(address common.Address) bool {
	return g.Succession != nil && slices.ContainsFunc(g.Succession.Predecessors, func(p Predecessor) bool {
		return slices.ContainsFunc(p.Signers, func(signer OldSigner) bool { return signer.Address == address })
	})
}
