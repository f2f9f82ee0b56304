package jsonrpc

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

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

// updatesPerRound stays within the 16 records in a row that package tls takes without data.
const updatesPerRound = 15

// dialToUpdateKeys connects to a new port. Each call of round sends updatesPerRound key updates, and then one call.
func dialToUpdateKeys(t *testing.T, limits config.Limits) (c *client, round func() error) {
	var keyLog strings.Builder
	p := &port{hasPoller: true, hasTLS: true, keyLog: &keyLog}
	p.serve(t, limits, echo)
	c = p.dial(t)
	logged := regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())
	secret, err := hex.DecodeString(logged[1])
	must(t, err)
	// The WebSocket's handshake was the first record.
	w := &recordWriter{t: t, suite: c.conn.(*tls.Conn).ConnectionState().CipherSuite, secret: secret, sequence: 1}
	return c, func() error {
		var records []byte
		for range updatesPerRound {
			records = append(records, w.keyUpdate()...)
		}
		_, err := c.tcp.Write(append(records, w.record(applicationData, textFrame(echoCall(0, "a")))...))
		return err
	}
}

func TestKeyUpdatesAreChargedToTheirConnection(t *testing.T) {
	limits := config.LoadTestLimits()
	limits.ConnectionRate = 3000 // An update costs 20 units, so a round takes a tenth of a second.
	c, round := dialToUpdateKeys(t, limits)
	began := time.Now()
	for range 18 { // The burst, and the last rounds, are not waited for.
		must(t, round())
		c.expectEchoes(1, func(int) string { return "a" })
	}
	if took := time.Since(began); took < time.Second {
		t.Errorf("the connection was not slowed: its key updates took only %v", took)
	}
}

func TestKeyUpdatesAreChargedToTheirAddress(t *testing.T) {
	limits := config.LoadTestLimits()
	limits.AddressRate = 5
	c, round := dialToUpdateKeys(t, limits)
	must(t, round())
	c.expectEchoes(1, func(int) string { return "a" })
	for range 20 { // A second round is beyond the address's rate, so the node hangs up.
		err := round()
		if err == nil {
			_, err = c.conn.Read(make([]byte, 1024))
		}
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
			return
		}
		must(t, err)
	}
	t.Fatal("the node goes on updating its keys beyond the address's rate")
}
