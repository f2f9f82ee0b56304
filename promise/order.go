package promise

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// An OperatorOrder is what the operator signs, as EIP-712 typed data, for an operator transaction or an override. So any wallet can
// show and sign it, and a contract can follow the changes of keys.
type OperatorOrder struct {
	// Action says what is ordered, such as "add signer".
	Action string
	Nonce  uint64
	// KeyChange counts the changes of the signers and of the operator, from 1. It is 0 in any other order.
	KeyChange uint64
	Account   common.Address
	Amount    uint256.Int
	// Digest covers all that is ordered, also what the other fields leave out.
	Digest common.Hash
}

var orderTypeHash = hashOf("OperatorOrder(string action,uint64 nonce,uint64 keyChange,address account,uint256 amount,bytes32 digest)")

// Hash returns the order's EIP-712 hashStruct.
func (o *OperatorOrder) Hash() common.Hash {
	action, h := hashOf(o.Action), newHasher()
	defer h.release()
	h.word(orderTypeHash).word(action).uint(o.Nonce).uint(o.KeyChange)
	return h.word(common.BytesToHash(o.Account[:])).word(o.Amount.Bytes32()).word(o.Digest).sum(0)
}

// IsSignedBy reports whether an address has signed the order for the network d.
func (o *OperatorOrder) IsSignedBy(d Domain, signature []byte, operator common.Address) bool {
	if len(signature) != len(Signature{}) {
		return false
	}
	signer, err := recoverSigner(d.digestOf(o.Hash()), Signature(signature))
	return err == nil && signer == operator
}
