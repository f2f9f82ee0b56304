package rpcclient

import (
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// An Error is JSON-RPC's error object. With errors.Is it matches its refusal.Reason, and errors.As finds its
// *refusal.Error.
type Error struct {
	Code    int       `json:"code"`
	Message string    `json:"message"`
	Data    ErrorData `json:"data"`
}

// ErrorData tells programs why a call failed. See refusal.Error for the reasons that each field goes with.
type ErrorData struct {
	Reason        string         `json:"reason"`
	ChainID       hexutil.Uint64 `json:"chainId"`
	ExpectedNonce hexutil.Uint64 `json:"expectedNonce"`
	MinGasPrice   hexutil.Uint64 `json:"minGasPrice"`
	LimitsPassed  bool           `json:"limitsPassed,omitempty"`
	Leg           hexutil.Uint   `json:"leg,omitzero"`
	RevertData    string         `json:"revertData,omitempty"`
	// NonceUnknown says that a nonce_too_low has no expectedNonce.
	NonceUnknown bool `json:"-"`
	// TxHash is sent in place of the whole object, in the timeout error of EIP-7966.
	TxHash common.Hash `json:"-"`
	// Revert is sent in place of the whole object with CodeReverted. It is what the contract returned, in 0x-hex.
	Revert string `json:"-"`
}

// CodeReverted is Ethereum's code for a call that a contract has reverted.
const CodeReverted = 3

// UnmarshalJSON reads the error. Only its code tells a contract's data from the hash or the nonce of EIP-7966.
func (e *Error) UnmarshalJSON(text []byte) error {
	var reverted struct {
		Code          int
		Message, Data string
	}
	if json.Unmarshal(text, &reverted) == nil && reverted.Code == CodeReverted {
		*e = Error{reverted.Code, reverted.Message, ErrorData{Revert: reverted.Data}}
		return nil
	}
	type object Error
	return json.Unmarshal(text, (*object)(e))
}

// UnmarshalJSON reads the object, or the bare transaction hash or nonce of EIP-7966.
func (d *ErrorData) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		if json.Unmarshal(text, &d.TxHash) == nil {
			return nil
		}
		return json.Unmarshal(text, &d.ExpectedNonce)
	}
	type object ErrorData
	err := json.Unmarshal(text, (*object)(d))
	d.NonceUnknown = d.Reason == refusal.NonceTooLow.String() && !fastjson.Exists(text, "expectedNonce")
	return err
}

// Error returns the message that the server sent.
func (e *Error) Error() string { return e.Message }

// Unwrap returns the *refusal.Error that the data describes, or nil if the reason is unknown.
func (e *Error) Unwrap() error {
	for reason := refusal.None + 1; reason < refusal.Count; reason++ {
		if reason.String() == e.Data.Reason {
			return &refusal.Error{
				Reason:        reason,
				ChainID:       uint64(e.Data.ChainID),
				ExpectedNonce: uint64(e.Data.ExpectedNonce),
				NonceUnknown:  e.Data.NonceUnknown,
				MinGasPrice:   uint64(e.Data.MinGasPrice),
				Leg:           int(e.Data.Leg),
				RevertData:    e.Data.RevertData,
			}
		}
	}
	return nil
}
