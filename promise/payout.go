package promise

import (
	"bytes"
	"crypto/ecdsa"
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
)

// A Payout is an account's signed order to move a part of its balance in the ledger, where penalties are paid, to an
// address on a chain.
type Payout struct {
	Account common.Address `pb:"1"`
	// Nonce counts the account's payouts to all chains, from 0, so none can be replayed.
	Nonce   uint64         `pb:"2"`
	ChainID uint64         `pb:"3"`
	To      common.Address `pb:"4"`
	// Amount is in wei. An EVM chain takes only whole gwei.
	Amount    uint256.Int `pb:"5"`
	Signature Signature   `pb:"6"`
}

var payoutTypeHash = hashOf("Payout(address account,uint64 nonce,uint64 chainId,address to,uint256 amount)")

// Hash returns the payout's EIP-712 hashStruct.
func (p *Payout) Hash() common.Hash {
	h := newHasher()
	defer h.release()
	h.word(payoutTypeHash).word(common.BytesToHash(p.Account[:])).uint(p.Nonce).uint(p.ChainID)
	return h.word(common.BytesToHash(p.To[:])).word(p.Amount.Bytes32()).sum(0)
}

// Sign sets the payout's signature for the network d.
func (p *Payout) Sign(d Domain, key *ecdsa.PrivateKey) (err error) {
	p.Signature, err = sign(d.digestOf(p.Hash()), key)
	return err
}

// IsSigned reports whether the payout's account has signed it for the network d.
func (p *Payout) IsSigned(d Domain) bool {
	signer, err := recoverSigner(d.digestOf(p.Hash()), p.Signature)
	return err == nil && signer == p.Account
}

type payoutJSON struct {
	Account   *common.Address `json:"account"`
	Nonce     *hexutil.Uint64 `json:"nonce"`
	ChainID   *hexutil.Uint64 `json:"chainId"`
	To        *common.Address `json:"to"`
	Amount    *hexutil.U256   `json:"amount"`
	Signature hexutil.Bytes   `json:"signature"`
}

// MarshalJSON returns the parameter of keelhaul_payout.
func (p Payout) MarshalJSON() ([]byte, error) {
	return json.Marshal(payoutJSON{
		&p.Account, (*hexutil.Uint64)(&p.Nonce), (*hexutil.Uint64)(&p.ChainID), &p.To, (*hexutil.U256)(&p.Amount), p.Signature[:],
	})
}

// UnmarshalJSON reads what MarshalJSON wrote. Every field must be there, and no other.
func (p *Payout) UnmarshalJSON(text []byte) error {
	var in payoutJSON
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&in); err != nil {
		return err
	}
	lacksField := in.Account == nil || in.Nonce == nil || in.ChainID == nil || in.To == nil || in.Amount == nil
	if lacksField || len(in.Signature) != len(p.Signature) {
		return errors.New("a payout has account, nonce, chainId, to, amount, and a signature of 65 bytes")
	}
	*p = Payout{*in.Account, uint64(*in.Nonce), uint64(*in.ChainID), *in.To, uint256.Int(*in.Amount), Signature(in.Signature)}
	return nil
}
