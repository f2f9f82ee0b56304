package main

import (
	"bytes"
	"io"
	"regexp"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// urlWithSecret matches a URL that has a user or a query.
var urlWithSecret = regexp.MustCompile(`[a-zA-Z]+://[^\s"']*(@|\?\w+=)[^\s"']*`)

// withoutURLSecrets writes the errors of commands. Those quote an argument that is in the wrong place, such as a URL
// without its --url.
type withoutURLSecrets struct{ io.Writer }

func (w withoutURLSecrets) Write(text []byte) (int, error) {
	_, err := w.Writer.Write(urlWithSecret.ReplaceAllFunc(text, func(address []byte) []byte {
		if bytes.HasPrefix(address, []byte("http://[USER:PASSWORD@]HOST[:PORT]")) { // That is advice.
			return address
		}
		if _, err := rpcclient.ParseURL(string(address)); err != nil {
			return []byte("(a URL)")
		}
		return []byte(rpcclient.Origin(string(address)))
	}))
	return len(text), err
}
