package config

import (
	"crypto/x509"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// These tests show what docs/security.md lists as not defended, under keys and certificates.

func TestTheCallsBetweenNodesCannotBeOverheard(t *testing.T) {
	n := smallNetwork(t)
	knownbug.Expect(t, 40, func() error {
		if member := n.Locate("settlement"); must(n.PublicTLS(member)) == nil {
			return fmt.Errorf("nodes call a member at %s, in plain text (S7)", member.URL())
		}
		return nil
	})
}

func TestAnOverheardNodeTokenIsWorthNothingAfterItsReceiverRestarts(t *testing.T) {
	n := smallNetwork(t)
	token := must(n.NodeTokens("gateway")).issue("settlement")
	if _, ok := must(n.NodeTokens("settlement")).Check(token); !ok {
		t.Fatal("the token is refused")
	}
	knownbug.Expect(t, 40, func() error {
		if _, ok := must(n.NodeTokens("settlement")).Check(token); ok {
			return errors.New("a used token buys one more call outside the limit on the rate (G44)")
		}
		return nil
	})
}

func TestAStolenCertificateIsNotValidForEver(t *testing.T) {
	identity := must(smallNetwork(t).Identity("chain"))
	certificate := must(x509.ParseCertificate(identity.certificate.Certificate[0]))
	knownbug.Expect(t, 40, func() error {
		later := x509.VerifyOptions{Roots: identity.bothAuthorities, CurrentTime: time.Now().AddDate(100, 0, 0)}
		if _, err := certificate.Verify(later); err == nil {
			return errors.New("a node's certificate is still valid after a hundred years (S1)")
		}
		return nil
	})
}
