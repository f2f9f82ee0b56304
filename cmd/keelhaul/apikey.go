package main

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"github.com/BurntSushi/toml"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

const copyToGateways = "Copy " + config.TopologyFile + " to the gateways' hosts. Running gateways pick it up within 2 s."

type apiKeyCmd struct {
	Add    addAPIKeyCmd    `cmd:"" default:"withargs" help:"Create an API key, which has its own rate limit at the gateways."`
	List   listAPIKeysCmd  `cmd:"" help:"List the API keys."`
	Revoke revokeAPIKeyCmd `cmd:"" help:"Revoke an API key, and close the connections that use it."`
}

// apiKeyName is the name of an API key, as an argument or a flag.
type apiKeyName struct {
	Owner string `arg:"" optional:"" name:"name" help:"The name of the key."`
	Name  string `help:"The same, as a flag."`
}

func (n apiKeyName) get() (string, error) {
	name := cmp.Or(n.Owner, n.Name)
	if (n.Owner == "") == (n.Name == "") || strings.ContainsFunc(name, unicode.IsControl) || !utf8.ValidString(name) {
		return "", errors.New("give the key's name once, as one line of text")
	}
	return name, nil
}

type addAPIKeyCmd struct {
	apiKeyName
	Rate   uint32 `required:"" placeholder:"N" help:"The key's limit, in calls a second at each gateway. A large call counts once for each KiB."`
	Config string `xor:"network" type:"path" placeholder:"DIR" help:"The network's configuration directory (default: print the key's entry for network.toml)."`
	Dir    string `xor:"network" type:"path" placeholder:"D" help:"The directory of a local network, instead of --config."`
}

func (c *addAPIKeyCmd) Run() error {
	name, err := c.get()
	if err != nil {
		return err
	}
	if c.Rate == 0 {
		return errors.New("set --rate to at least 1")
	}
	secret := rand.Text()
	key := config.APIKey{Name: name, SHA256: sha256.Sum256([]byte(secret)), Rate: int64(c.Rate)}
	next, err := c.register(key)
	if err == nil {
		fmt.Printf("Give %s this key, for a gateway's URL: ?key=%s\n%s\n", name, secret, next)
	}
	return err
}

// register adds the key to the network, if one is named, and returns what the operator must do next.
func (c *addAPIKeyCmd) register(key config.APIKey) (next string, err error) {
	if c.Config == "" && c.Dir == "" {
		entry, err := toml.Marshal(map[string][]config.APIKey{"api_key": {key}})
		return fmt.Sprintf("Add this to the gateways' %s:\n\n%s", config.TopologyFile, entry), err
	}
	return copyToGateways, config.EditTopology(configFlags{c.Config, c.Dir}.configDir(), func(n *config.Network) error {
		if slices.ContainsFunc(n.APIKeys, func(other config.APIKey) bool { return other.Name == key.Name }) {
			return fmt.Errorf("an API key is named %q already; choose another name, or revoke that key", key.Name)
		}
		n.APIKeys = append(n.APIKeys, key)
		return n.Topology.Validate(n.Genesis)
	})
}

type listAPIKeysCmd struct{ configFlags }

func (c *listAPIKeysCmd) Run() error {
	network, err := c.load()
	if err != nil {
		return err
	}
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(out, "ID\tRATE\tNAME")
	for _, key := range network.APIKeys {
		fmt.Fprintf(out, "%s\t%d\t%s\n", key.ID(), key.Rate, key.Name)
	}
	return out.Flush()
}

type revokeAPIKeyCmd struct {
	configFlags
	apiKeyName
}

func (c *revokeAPIKeyCmd) Run() error {
	name, err := c.get()
	if err != nil {
		return err
	}
	err = config.EditTopology(c.configDir(), func(n *config.Network) error {
		before := len(n.APIKeys)
		n.APIKeys = slices.DeleteFunc(n.APIKeys, func(key config.APIKey) bool { return key.Name == name || key.ID() == name })
		if count := before - len(n.APIKeys); count != 1 {
			return fmt.Errorf("%d API keys are named %q; give one name or ID of keelhaul key api list", count, name)
		}
		return nil
	})
	if err == nil {
		fmt.Printf("The API key %q is revoked. %s\n", name, copyToGateways)
	}
	return err
}
