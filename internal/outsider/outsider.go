// Package outsider checks a network from the outside, with nothing but the URL of one of its gateways.
package outsider

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

const (
	// silenceTimeout ends a download that makes no progress. A state comes only once its chain's open blocks have sealed.
	silenceTimeout = time.Minute
	// These bound the downloads that are held in memory.
	maxTextBytes, maxInheritanceBytes = 256 << 20, 4 << 30
)

// errGone is the error for blocks that are pruned, and errRefused for any other request that it is no use to repeat.
var errGone, errRefused = errors.New("pruned"), errors.New("refused")

// A Gateway is the public port of one of a network's gateways.
type Gateway struct {
	url *url.URL
	// Client makes the downloads.
	Client *http.Client
}

// At returns the Gateway with a URL, which may end in ?key=API_KEY.
func At(address string) (*Gateway, error) {
	parsed, err := rpcclient.ParseURL(address)
	if err != nil {
		return nil, err
	}
	return &Gateway{parsed, http.DefaultClient}, nil
}

// get calls read with the body of the answer to a GET.
func (g *Gateway) get(ctx context.Context, path, query string, read func(*bufio.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(silenceTimeout, cancel)
	defer silence.Stop()
	target := g.url.JoinPath(path)
	target.RawQuery = strings.Trim(target.RawQuery+"&"+query, "&")
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return err
	}
	response, err := g.Client.Do(request)
	if err != nil {
		return fmt.Errorf("GET %s at %s: %w", path, g.url.Host, errors.Unwrap(err)) // The whole URL may hold a key.
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return read(bufio.NewReader(watchedReader{response.Body, silence}))
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
	err = fmt.Errorf("GET %s: %s: %q", path, response.Status, strings.TrimSpace(string(text)))
	switch code := response.StatusCode; {
	case code == http.StatusGone:
		return fmt.Errorf("%w: %w", errGone, err)
	case code < http.StatusInternalServerError && code != http.StatusTooManyRequests:
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	return err
}

// A watchedReader restarts a timer at each read.
type watchedReader struct {
	io.Reader
	silence *time.Timer
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.silence.Reset(silenceTimeout)
	return r.Reader.Read(p)
}

func (g *Gateway) download(ctx context.Context, path string, maxBytes int64) (content []byte, err error) {
	err = g.get(ctx, path, "", func(in *bufio.Reader) (err error) {
		content, err = io.ReadAll(io.LimitReader(in, maxBytes))
		return err
	})
	return content, err
}

// Genesis fetches the network's genesis.
func (g *Gateway) Genesis(ctx context.Context) (*genesis.Genesis, error) {
	text, err := g.download(ctx, api.GenesisPath, maxTextBytes)
	if err != nil {
		return nil, err
	}
	rules := new(genesis.Genesis)
	if err = textfile.DecodeJSON(text, rules); err == nil {
		err = rules.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("the gateway's genesis: %w", err)
	}
	return rules, nil
}

// Rules fetches the network's genesis, and its present chains.
func (g *Gateway) Rules(ctx context.Context) (*genesis.Genesis, error) {
	rules, err := g.Genesis(ctx)
	if err != nil {
		return nil, err
	}
	var registry genesis.Registry
	text, err := g.download(ctx, api.ChainsPath, maxTextBytes)
	if err == nil {
		err = json.Unmarshal(text, &registry)
	}
	if err != nil {
		return nil, err
	}
	rules = rules.With(&registry)
	return rules, rules.Validate()
}

// OracleName is the name of the oracle in the result of OracleNetwork.
const OracleName = "outside-oracle"

// OracleNetwork returns the configuration of an oracle that listens at an address. The gateway takes the place of
// settlement's members. dir is a directory that has no certificates.
func (g *Gateway) OracleNetwork(ctx context.Context, dir, listen string) (*config.Network, error) {
	rules, err := g.Genesis(ctx)
	if err != nil {
		return nil, err
	}
	if succession := rules.Succession; succession != nil {
		content, err := g.download(ctx, api.InheritancePath, maxInheritanceBytes)
		if err == nil {
			err = succession.SetInheritance(content)
		}
		if err != nil {
			return nil, fmt.Errorf("the network's inheritance: %w", err)
		}
	}
	source := config.Node{
		Name: config.AnyGateway, Role: config.Settlement,
		HTTP: g.url.Host + strings.TrimRight(g.url.EscapedPath(), "/"), HTTPS: g.url.Scheme == "https",
	}
	if g.url.User != nil {
		source.HTTP = g.url.User.String() + "@" + source.HTTP
	}
	nodes := []config.Node{source, {Name: OracleName, Role: config.Oracle, HTTP: listen}}
	return &config.Network{
		Dir: dir, Genesis: rules, GatewayQuery: g.url.Query(),
		Topology: config.Topology{Tuning: config.DefaultTuning(), Nodes: nodes},
	}, nil
}
