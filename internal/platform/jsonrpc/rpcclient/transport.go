package rpcclient

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
)

// A Transport sends an HTTP request, and returns the body and the status line of the response. Programs outside the
// network use Direct. Nodes have a Transport of their own, which charges each call to the client that caused it.
type Transport func(request *http.Request) (body []byte, status string, err error)

// Direct is the Transport that adds nothing to the HTTP exchange.
var Direct = Watched(func() {})

// progressBytes is how much of an answer must arrive to count as progress, so that a server cannot hold a call for long
// by sending a byte now and then.
const progressBytes = 1 << 10

// Watched returns a Transport like Direct, which calls progressed each time that another KiB of the answer has arrived.
func Watched(progressed func()) Transport {
	return func(request *http.Request) (body []byte, status string, err error) {
		response, err := HTTPClient.Do(request)
		if err != nil {
			return nil, "", err
		}
		defer response.Body.Close()
		var answer bytes.Buffer
		if err := readWatched(&answer, io.LimitReader(response.Body, MaxAnswerBytes), progressed); err != nil {
			return nil, "", fmt.Errorf("read the answer of %s: %w", Origin(request.URL.String()), err)
		}
		return answer.Bytes(), response.Status, nil
	}
}

// readWatched reads to the end, and calls progressed after each progressBytes.
func readWatched(to *bytes.Buffer, from io.Reader, progressed func()) (err error) {
	for ; err == nil; progressed() {
		_, err = io.CopyN(to, from, progressBytes)
	}
	if err == io.EOF {
		return nil
	}
	return err
}
