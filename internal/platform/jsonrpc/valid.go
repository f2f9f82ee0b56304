package jsonrpc

import (
	"bytes"
	"encoding/binary"

	"github.com/valyala/fastjson"
)

// isJSON reports whether text is valid JSON. Most of a request is long strings, through which fastjson goes byte by
// byte. So isJSON skips their plain beginnings, eight bytes at a time, and lets fastjson judge what is left.
func isJSON(text []byte) bool {
	if bytes.IndexByte(text, '\\') >= 0 { // Only without escapes does every second quote open a string.
		return fastjson.ValidateBytes(text) == nil
	}
	shortened := buffers.Get().(*bytes.Buffer)
	defer releaseBuffer(shortened)
	for isInString := false; len(text) > 0; isInString = !isInString {
		part := text
		if quote := bytes.IndexByte(text, '"'); quote >= 0 {
			part = text[:quote+1]
		}
		text = text[len(part):]
		for isInString && len(part) > 8 && !hasControlByte(binary.LittleEndian.Uint64(part)) {
			part = part[8:]
		}
		shortened.Write(part)
	}
	return fastjson.ValidateBytes(shortened.Bytes()) == nil
}

// hasControlByte reports whether any of eight bytes is below 0x20.
func hasControlByte(word uint64) bool {
	return (word-0x2020202020202020)&^word&0x8080808080808080 != 0
}
