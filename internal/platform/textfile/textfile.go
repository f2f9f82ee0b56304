// Package textfile reads the files that people edit and save: configurations, workloads and receipts.
package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader returns the text of r as UTF-8, without a byte-order mark.
func NewReader(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

// Read returns the text of a file, as NewReader does.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(NewReader(file))
}

// DecodeJSON decodes one JSON value into v. It refuses an unknown or repeated field, a mistyped address, a null in
// place of a value, and any text after the value. The error names the line and the field.
func DecodeJSON(text []byte, v any) error {
	err := json.Unmarshal(text, v, json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true),
		json.WithUnmarshalers(json.JoinUnmarshalers(json.UnmarshalFromFunc(refuseNull), json.UnmarshalFunc(decodeAddress))))
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return locate(text, syntax.ByteOffset, syntax.JSONPointer, syntax.Err)
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return err
	}
	field, cause := semantic.JSONPointer, semantic.Err
	switch {
	case cause == nil:
		cause = fmt.Errorf("a JSON %s cannot be read as %s", semantic.JSONKind, semantic.GoType)
	case errors.Is(cause, strconv.ErrSyntax) && semantic.JSONKind == '0':
		cause = fmt.Errorf("write %s as a whole number, with no point or exponent, that fits %s", semantic.JSONValue, semantic.GoType)
	case errors.Is(cause, json.ErrUnknownName):
		field, cause = field.Parent(), fmt.Errorf("unknown field %q", field.LastToken())
	}
	return locate(text, semantic.ByteOffset, field, cause)
}

func locate(text []byte, offset int64, field jsontext.Pointer, cause error) error {
	line := 1 + bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n"))
	if field == "" {
		return fmt.Errorf("line %d: %w", line, cause)
	}
	return fmt.Errorf("line %d, in %s: %w", line, field[1:], cause)
}

// refuseNull fails for a null that would be read as zero, and leaves all other values to the decoder.
func refuseNull(in *jsontext.Decoder, target any) error {
	switch reflect.TypeOf(target).Elem().Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map, reflect.Interface:
	default:
		if in.PeekKind() == 'n' {
			return errors.New("null is no value; give one, or leave the field out")
		}
	}
	return errors.ErrUnsupported
}

func decodeAddress(quoted []byte, address *common.Address) error {
	var text string
	if err := json.Unmarshal(quoted, &text); err != nil {
		return errors.New("put the address in quotes")
	}
	return ParseAddress(text, address)
}

// ParseAddress parses an address that someone may have typed. If it is in mixed case, its EIP-55 checksum must be right.
func ParseAddress(text string, address *common.Address) error {
	if err := address.UnmarshalText([]byte(text)); err != nil {
		return err
	}
	digits := text[min(len("0x"), len(text)):]
	if digits == "" {
		return errors.New("the address is empty")
	}
	hasChecksum := digits != strings.ToLower(digits) && digits != strings.ToUpper(digits)
	if hasChecksum && "0x"+digits != address.Hex() {
		return errors.New("the address has a wrong checksum, so it is probably mistyped")
	}
	return nil
}
