package jsonrpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// The codes of JSON-RPC itself. Package refusal has Keelhaul's own.
const (
	CodeParse          = -32700
	CodeInvalidRequest = -32600
	CodeNoMethod       = -32601
	CodeInternal       = -32603
)

// An Error is JSON-RPC's error object. Call returns one when the server does, and a method that returns one has it
// sent as it is. errors.Is finds its refusal.Reason, and errors.As its *refusal.Error.
type Error struct {
	Code    int       `json:"code"`
	Message string    `json:"message"`
	Data    ErrorData `json:"data"`
}

// ErrorData says why a call failed, for programs. See refusal.Error for the reasons that each field goes with.
type ErrorData struct {
	Reason        string         `json:"reason"`
	ChainID       hexutil.Uint64 `json:"chainId"`
	ExpectedNonce hexutil.Uint64 `json:"expectedNonce"`
	MinGasPrice   hexutil.Uint64 `json:"minGasPrice"`
	// TxHash stands in place of the whole object, in the timeout of EIP-7966.
	TxHash common.Hash `json:"-"`
}

// UnmarshalJSON reads either form.
func (d *ErrorData) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return json.Unmarshal(text, &d.TxHash)
	}
	type object ErrorData
	return json.Unmarshal(text, (*object)(d))
}

func (e *Error) Error() string { return e.Message }

func (e *Error) Unwrap() error {
	for reason := refusal.None + 1; reason < refusal.Count; reason++ {
		if reason.String() == e.Data.Reason {
			return &refusal.Error{
				Reason:        reason,
				ChainID:       uint64(e.Data.ChainID),
				ExpectedNonce: uint64(e.Data.ExpectedNonce),
				MinGasPrice:   uint64(e.Data.MinGasPrice),
			}
		}
	}
	return nil
}

func newError(code int, reason refusal.Reason, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...), Data: ErrorData{Reason: reason.String()}}
}

func tooLarge(format string, args ...any) *Error {
	return newError(refusal.TooLarge.Code(), refusal.TooLarge, format, args...)
}

// errorObject returns what a client is told of a method's error.
func errorObject(err error) Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return *e
	}
	object := Error{Code: CodeInternal, Message: err.Error()}
	reason, ok := errors.AsType[refusal.Reason](err)
	if !ok && errors.Is(err, promise.ErrInvalidReceipt) {
		reason, ok = refusal.InvalidReceipt, true
	}
	if ok {
		object.Code, object.Data.Reason = reason.Code(), reason.String()
	}
	if e, ok := errors.AsType[*refusal.Error](err); ok {
		object.Data.ChainID = hexutil.Uint64(e.ChainID)
		object.Data.ExpectedNonce = hexutil.Uint64(e.ExpectedNonce)
		object.Data.MinGasPrice = hexutil.Uint64(e.MinGasPrice)
	}
	return object
}

// bareRefusals holds the error object of each reason that comes with no detail. In overload most answers are one.
var bareRefusals = func() (objects [refusal.Count][]byte) {
	for reason := range refusal.Count {
		objects[reason] = appendErrorObject(nil, errorObject(reason))
	}
	return objects
}()

func appendError(b []byte, err error) []byte {
	if reason, isBare := err.(refusal.Reason); isBare && reason < refusal.Count {
		return append(b, bareRefusals[reason]...)
	}
	return appendErrorObject(b, errorObject(err))
}

// appendErrorObject is written by hand because in a rush there are as many refusals as receipts.
func appendErrorObject(b []byte, e Error) []byte {
	b = strconv.AppendInt(append(b, `{"code":`...), int64(e.Code), 10)
	b = appendString(append(b, `,"message":`...), e.Message)
	if e.Data.Reason != "" {
		b = appendString(append(b, `,"data":{"reason":`...), e.Data.Reason)
		switch e.Data.Reason {
		case refusal.NonceTooLow.String(), refusal.NonceTooHigh.String():
			b = fmt.Appendf(b, `,"chainId":"%s","expectedNonce":"%s"`, e.Data.ChainID, e.Data.ExpectedNonce)
		case refusal.Underpriced.String():
			b = fmt.Appendf(b, `,"chainId":"%s","minGasPrice":"%s"`, e.Data.ChainID, e.Data.MinGasPrice)
		}
		b = append(b, '}')
	} else if e.Data.TxHash != (common.Hash{}) {
		b = appendString(append(b, `,"data":`...), e.Data.TxHash.Hex())
	}
	return append(b, '}')
}

func appendString(b []byte, s string) []byte {
	quoted, _ := json.Marshal(s) // cannot fail for a string
	return append(b, quoted...)
}
