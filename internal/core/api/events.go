package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"
)

// A Cursor is a place among the promises or the verdicts of the record. A cursor means the same at every node.
type Cursor struct {
	// From is a sequence number for promises, and a settlement block for verdicts. Nil stands for the next to come.
	From *hexutil.Uint64 `json:"from,omitempty"`
	// Skip is how many verdicts of block From the reader has already passed.
	Skip hexutil.Uint64 `json:"skip,omitempty"`
	// Beneficiary, if it is set, selects only the events of that beneficiary.
	Beneficiary *common.Address `json:"beneficiary,omitempty"`
}

// A StrictCursor refuses unknown members, because a misspelt one would silently skip events or drop the filter.
type StrictCursor Cursor

func (c *StrictCursor) UnmarshalJSON(text []byte) error { return UnmarshalStrictly(text, (*Cursor)(c)) }

// UnmarshalStrictly is json.Unmarshal for a caller's options. It fails on a member that it would drop.
func UnmarshalStrictly(text []byte, options any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(options)
}

// Events is a page of promises or verdicts: the result of keelhaul_getEvents.
//
// Encode and Decode are written by hand, because encoding/json cannot keep up with 40,000 events a second.
type Events struct {
	// Items holds one JSON object for each event.
	Items []json.RawMessage
	// Next is the cursor with which to ask for the next page.
	Next Cursor
	// More is false if the page reaches the end of SettlementBlock.
	More bool
	// SettlementBlock is the newest block that the answering node had judged.
	SettlementBlock hexutil.Uint64
	// AgeMs is for how long the answering node had had SettlementBlock, by its monotonic clock. It tells a client
	// whether a stream that starts after that block can have missed anything since the client opened it.
	AgeMs hexutil.Uint64
	// Genesis names the network. A cursor means nothing in another one, such as a successor. Decode leaves it out.
	Genesis common.Hash
}

// MaxFullPages is the most pages in a result of keelhaul_getFullPages.
const MaxFullPages = 16

// envelopeBytes is enough room for the JSON of a page without its items.
const envelopeBytes = 336

// Encode returns the page as JSON.
func (e *Events) Encode() []byte {
	next, _ := json.Marshal(e.Next) // A Cursor has no field that can fail to encode.
	size := envelopeBytes
	for _, item := range e.Items {
		size += len(item) + len(",")
	}
	text := make([]byte, 0, size)
	text = fmt.Appendf(text, `{"next":%s,"more":%t,"settlementBlock":"%s","ageMs":"%s","genesis":"%s","items":[`,
		next, e.More, e.SettlementBlock, e.AgeMs, e.Genesis)
	for i, item := range e.Items {
		if i > 0 {
			text = append(text, ',')
		}
		text = append(text, item...)
	}
	return append(text, "]}"...)
}

var parsers fastjson.ParserPool

var errMalformedPage = errors.New("an oracle sent a malformed page; tell the operator")

// Decode replaces e with the page that text holds. The page shares no memory with text.
func (e *Events) Decode(text []byte) error {
	parser := parsers.Get()
	defer parsers.Put(parser)
	page, err := parser.ParseBytes(text)
	if err != nil {
		return errMalformedPage
	}
	return e.decode(page, len(text))
}

// DecodePages returns the pages in a JSON array, which share no memory with text.
func DecodePages(text []byte) ([]Events, error) {
	parser := parsers.Get()
	defer parsers.Put(parser)
	array, err := parser.ParseBytes(text)
	if err != nil {
		return nil, errMalformedPage
	}
	pages := make([]Events, len(array.GetArray()))
	for i, page := range array.GetArray() {
		if err := pages[i].decode(page, len(text)/len(pages)); err != nil {
			return nil, err
		}
	}
	return pages, nil
}

// decode replaces e with a parsed page, whose JSON takes about size bytes.
func (e *Events) decode(page *fastjson.Value, size int) error {
	if !page.Exists("next") {
		return errMalformedPage
	}
	*e = Events{More: page.GetBool("more")}
	buffer := make([]byte, 0, size) // All items share this one allocation.
	for _, item := range page.GetArray("items") {
		start := len(buffer)
		buffer = item.MarshalTo(buffer)
		e.Items = append(e.Items, buffer[start:])
	}
	return errors.Join(
		json.Unmarshal(page.Get("next").MarshalTo(nil), &e.Next),
		e.SettlementBlock.UnmarshalText(page.GetStringBytes("settlementBlock")),
		e.AgeMs.UnmarshalText(page.GetStringBytes("ageMs")), // An older oracle leaves it out, which reads as 0.
	)
}
