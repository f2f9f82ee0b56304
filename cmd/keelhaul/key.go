package main

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/BurntSushi/toml"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

type keyCmd struct {
	Signer signerKeyCmd `cmd:"" help:"Give a sequencer a new signing key. The key is encrypted if KEELHAUL_PASSWORD or KEELHAUL_PASSWORD_FILE is set."`
	API    apiKeyCmd    `cmd:"" help:"Create an API key, which has its own rate limit at the gateways."`
}

type signerKeyCmd struct {
	configFlags
	Name string `required:"" help:"The sequencer's name in network.toml."`
}

func (c *signerKeyCmd) Run() error {
	network, err := c.load()
	if err != nil {
		return err
	}
	address, err := network.ReplaceSigningKey(c.Name)
	if err != nil {
		return err
	}
	fmt.Printf(`%s's new signer is %s
Next:
  1. Note the old signer, which is in %[1]s's /status.
  2. Back up DIR afresh.
  3. keelhaul collateral add-signer --config DIR %[2]s
  4. Copy keys/%[1]s.* to its host, and restart %[1]s.
  5. keelhaul collateral retire-signer --config DIR OLD, and delete the old key's files.
`, c.Name, address)
	return nil
}

type apiKeyCmd struct {
	Name string `required:"" help:"The name of the key's owner."`
	Rate uint32 `required:"" placeholder:"N" help:"The key's limit, in calls a second at each gateway. A large call counts once for each KiB."`
}

func (c *apiKeyCmd) Run() error {
	if c.Rate == 0 {
		return errors.New("set --rate to at least 1")
	}
	key := rand.Text()
	apiKey := config.APIKey{Name: c.Name, SHA256: sha256.Sum256([]byte(key)), Rate: int64(c.Rate)}
	entry, err := toml.Marshal(map[string][]config.APIKey{"api_key": {apiKey}})
	if err != nil {
		return err
	}
	fmt.Printf("Give %s this key, for a gateway's URL: ?key=%s\nAdd this to network.toml, and restart the gateways:\n\n%s", c.Name, key, entry)
	return nil
}
