package jsonrpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// These error codes are defined by JSON-RPC itself. Package refusal has Keelhaul's own codes.
const (
	CodeParse          = -32700
	CodeInvalidRequest = -32600
	CodeNoMethod       = -32601
	CodeInternal       = -32603
)

// CodeNonceGap is the error code of EIP-7966 whose data is only the expected nonce.
const CodeNonceGap = 6

// An Error is JSON-RPC's error object. Call returns an *Error when the server sends one, and an *Error that a method
// returns is sent as it is.
type Error = rpcclient.Error

// ErrorData is the data member of an Error.
type ErrorData = rpcclient.ErrorData

// ErrNoFilter has the code that Ethereum's nodes use for it. Only after that code does viem create its filter again.
var ErrNoFilter = newError(-32000, refusal.Malformed, "filter not found; create it again")

func newError(code int, reason refusal.Reason, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...), Data: ErrorData{Reason: reason.String()}}
}

func tooLarge(format string, args ...any) *Error {
	return newError(refusal.TooLarge.Code(), refusal.TooLarge, format, args...)
}

// errorObject converts a method's error into the error object that the client receives.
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
	object.Data.NonceUnknown = reason == refusal.NonceTooLow // unless the details name it
	if e, ok := errors.AsType[*refusal.Error](err); ok {
		object.Data.ChainID = hexutil.Uint64(e.ChainID)
		object.Data.ExpectedNonce = hexutil.Uint64(e.ExpectedNonce)
		object.Data.NonceUnknown = e.NonceUnknown
		object.Data.MinGasPrice = hexutil.Uint64(e.MinGasPrice)
		object.Data.LimitsPassed = e.LimitsPassed
		object.Data.Leg, object.Data.RevertData = hexutil.Uint(e.Leg), e.RevertData
	}
	return object
}

// bareRefusals holds the encoded error object of each reason that has no details. In overload, most answers are one of
// these objects.
var bareRefusals = func() (objects [refusal.Count][]byte) {
	for reason := range refusal.Count {
		objects[reason] = appendErrorObject(nil, errorObject(reason))
	}
	return objects
}()

// appendError appends the encoded error object for err.
func appendError(b []byte, err error) []byte {
	if reason, isBare := err.(refusal.Reason); isBare && reason < refusal.Count {
		return append(b, bareRefusals[reason]...)
	}
	return appendErrorObject(b, errorObject(err))
}

// appendErrorObject appends e as JSON. It avoids encoding/json for the object, because in overload there are as many
// refusals as receipts.
func appendErrorObject(b []byte, e Error) []byte {
	b = strconv.AppendInt(append(b, `{"code":`...), int64(e.Code), 10)
	b = appendString(append(b, `,"message":`...), e.Message)
	if e.Data.Reason != "" {
		b = appendString(append(b, `,"data":{"reason":`...), e.Data.Reason)
		switch e.Data.Reason {
		case refusal.NonceTooLow.String(), refusal.NonceTooHigh.String():
			b = fmt.Appendf(b, `,"chainId":"%s"`, e.Data.ChainID)
			if !e.Data.NonceUnknown {
				b = fmt.Appendf(b, `,"expectedNonce":"%s"`, e.Data.ExpectedNonce)
			}
		case refusal.WouldRevert.String():
			b = appendString(fmt.Appendf(b, `,"leg":"%s","revertData":`, e.Data.Leg), e.Data.RevertData)
		case refusal.Underpriced.String(), refusal.AccountLimit.String():
			if e.Data.MinGasPrice > 0 || e.Data.Reason == refusal.Underpriced.String() {
				b = fmt.Appendf(b, `,"chainId":"%s","minGasPrice":"%s"`, e.Data.ChainID, e.Data.MinGasPrice)
			}
		}
		if e.Data.LimitsPassed {
			b = append(b, `,"limitsPassed":true`...)
		}
		b = append(b, '}')
	} else if e.Data.TxHash != (common.Hash{}) {
		b = appendString(append(b, `,"data":`...), e.Data.TxHash.Hex())
	} else if e.Data.Revert != "" {
		b = appendString(append(b, `,"data":`...), e.Data.Revert)
	} else if e.Code == CodeNonceGap {
		b = appendString(append(b, `,"data":`...), e.Data.ExpectedNonce.String())
	}
	return append(b, '}')
}

func appendString(b []byte, s string) []byte {
	quoted, _ := json.Marshal(s) // Encoding a string cannot fail.
	return append(b, quoted...)
}
