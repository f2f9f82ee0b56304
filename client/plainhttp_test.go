//go:build linux

package client

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestPlainHTTPBeyondAPrivateNetworkNeedsConsent(t *testing.T) {
	var urls struct{ Exposed, Safe []string }
	text, err := os.ReadFile("../promise/testdata/urls.json")
	if err != nil || json.Unmarshal(text, &urls) != nil || len(urls.Exposed) == 0 {
		t.Fatal("the cases cannot be read: ", err)
	}
	ended, end := context.WithCancel(t.Context()) // No call is made.
	end()
	for _, url := range urls.Exposed {
		if _, err := Dial(ended, "https://127.0.0.1", url); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s gives %v", url, err)
		}
		withoutQuery, _, _ := strings.Cut(url, "?")
		urls.Safe = append(urls.Safe, withoutQuery+"?key=A&insecure")
	}
	if err := checkNotExposed(urls.Safe); err != nil {
		t.Error(err)
	}
}

func TestNoListedGatewayIsLessSecureThanTheGivenOne(t *testing.T) {
	listed := []string{"https://a.example.com", "http://10.0.0.2", "http://b.example.com"}
	for given, taken := range map[string]int{"https://10.0.0.1": 1, "http://10.0.0.1": 2, "http://10.0.0.1?insecure": 3} {
		e := newEndpoints([]string{given})
		if e.setListed(listed); !slices.Equal(e.urls()[1:], listed[:taken]) {
			t.Errorf("after %s come %v", given, e.urls()[1:])
		}
	}
}
