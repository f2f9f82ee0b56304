package client

import (
	"slices"
	"testing"
)

func TestListedGatewaysGetTheKeyAndNoLessTLS(t *testing.T) {
	r := &rota{urls: []string{"https://a:1?key=k"}}
	r.learn([]string{"https://gone:1"})
	r.learn([]string{"https://a:1", "http://plain:1", "https://b:1"})
	if want := []string{"https://a:1?key=k", "https://b:1?key=k"}; !slices.Equal(r.nodes(), want) {
		t.Fatalf("the gateways are %v", r.nodes())
	}
}
