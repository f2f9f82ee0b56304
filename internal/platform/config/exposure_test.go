package config

import (
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// This test shows what docs/security.md lists as not defended, under keys and certificates.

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
