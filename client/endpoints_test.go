package client

import (
	"slices"
	"testing"
)

func TestListedGatewaysGetTheKeyAndNoLessTLS(t *testing.T) {
	r := newEndpoints([]string{"https://a:1?key=k"})
	r.setListed([]string{"https://gone:1"})
	r.setListed([]string{"https://a:1", "http://plain:1", "https://b:1"})
	if want := []string{"https://a:1?key=k", "https://b:1?key=k"}; !slices.Equal(r.urls(), want) {
		t.Fatalf("the gateways are %v", r.urls())
	}
}
