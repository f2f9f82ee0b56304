package jsonrpc

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A recordWriter makes a client's TLS 1.3 records (RFC 8446, sections 5.2 and 7), because package tls has no call that
// updates the keys.
type recordWriter struct {
	t      *testing.T
	suite  uint16
	secret []byte
	// sequence is the number of the next record under this secret.
	sequence byte
}

func (w *recordWriter) derive(label string, length int) []byte {
	label = "tls13 " + label
	key, err := hkdf.Expand(sha256.New, w.secret, fmt.Sprintf("\x00%c%c%s\x00", length, len(label), label), length)
	must(w.t, err)
	return key
}

// record returns the next record, whose content must be short.
func (w *recordWriter) record(contentType byte, content []byte) []byte {
	aead, err := chacha20poly1305.New(w.derive("key", chacha20poly1305.KeySize))
	if w.suite == tls.TLS_AES_128_GCM_SHA256 {
		block, _ := aes.NewCipher(w.derive("key", aes.BlockSize))
		aead, err = cipher.NewGCM(block)
	}
	must(w.t, err)
	nonce := w.derive("iv", aead.NonceSize())
	nonce[len(nonce)-1] ^= w.sequence
	w.sequence++
	header := []byte{applicationData, 3, 3, 0, byte(len(content) + 1 + aead.Overhead())}
	return append(header, aead.Seal(nil, nonce, append(content, contentType), header)...)
}

// These are the content types of TLS records.
const handshakeMessage, applicationData = 22, 23

func (w *recordWriter) keyUpdate() []byte {
	const keyUpdateType = 24
	record := w.record(handshakeMessage, []byte{keyUpdateType, 0, 0, 1, 0})
	w.secret, w.sequence = w.derive("traffic upd", sha256.Size), 0
	return record
}

func TestKeyUpdatesAreChargedToTheirConnection(t *testing.T) {
	const updates = 15
	var keyLog strings.Builder
	p := &port{hasPoller: true, hasTLS: true, keyLog: &keyLog}
	limits := config.LoadTestLimits()
	limits.AddressRate = 5
	p.serve(t, limits, echo)
	c := p.dial(t)
	logged := regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())
	secret, err := hex.DecodeString(logged[1])
	must(t, err)
	// The WebSocket's handshake was the first record.
	w := &recordWriter{t: t, suite: c.conn.(*tls.Conn).ConnectionState().CipherSuite, secret: secret, sequence: 1}
	nextRound := func() (records []byte) {
		for range updates {
			records = append(records, w.keyUpdate()...)
		}
		return append(records, w.record(applicationData, textFrame(echoCall(0, "a")))...)
	}
	_, err = c.tcp.Write(nextRound())
	must(t, err)
	c.expectEchoes(1, func(int) string { return "a" })
	// A second round is beyond the address's rate, so the node reads nothing after it.
	for round := 1; ; round++ {
		if _, err = c.tcp.Write(nextRound()); err == nil {
			_, err = c.conn.Read(make([]byte, 1024))
		}
		if err != nil {
			return
		}
		if round == 20 {
			t.Fatalf("the node has updated its keys %d times for the price of %d calls", round*updates, round)
		}
	}
}
