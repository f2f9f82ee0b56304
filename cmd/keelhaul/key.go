package main

import (
	"fmt"
)

type keyCmd struct {
	Signer   signerKeyCmd   `cmd:"" help:"Give a sequencer a new signing key. The key is encrypted if KEELHAUL_PASSWORD or KEELHAUL_PASSWORD_FILE is set."`
	Operator operatorKeyCmd `cmd:"" help:"Make a key that keelhaul admin set-operator can make the operator's. It is encrypted as a sequencer's is."`
	Sign     signCmd        `cmd:"" help:"Sign the typed data on the standard input with an operator's key that stays offline."`
	API      apiKeyCmd      `cmd:"" help:"Add, list and revoke API keys, with no restart."`

	Certificate certificateCmd `cmd:"" help:"Renew the certificates with which nodes know each other."`
	Revoke      revokeCmd      `cmd:"" help:"Revoke the certificates from before the last renewal. With no name, revoke the earlier authorities too."`
	Authority   authorityCmd   `cmd:"" help:"Make a new certificate authority, if the key of the last one is lost or stolen."`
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
