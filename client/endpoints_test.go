//go:build linux

package client

import (
	"slices"
	"testing"
)

func TestListedGatewaysGetNoSecretOfAProxy(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for given, want := range map[string]string{
			"https://user:secret@a:1/secret?token=secret": "https://b:1",
			"https://a:1?token=secret&key=k%2B":           "https://b:1?key=k%2B",
		} {
			r := newEndpoints([]string{given})
			r.setListed([]string{"https://b:1"})
			if got := r.urls()[1]; got != want {
				t.Errorf("after %s, the listed gateway is %s", given, got)
			}
		}
	})
}

func TestListedGatewaysGetTheKeyAndNoLessTLS(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		r := newEndpoints([]string{"https://a:1?key=k"})
		r.setListed([]string{"https://gone:1"})
		r.setListed([]string{"https://a:1", "http://plain:1", "https://b:1"})
		if want := []string{"https://a:1?key=k", "https://b:1?key=k"}; !slices.Equal(r.urls(), want) {
			t.Fatalf("the gateways are %v", r.urls())
		}
	})
}
