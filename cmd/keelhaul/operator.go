package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/ops/operatorkey"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
)

// This file replaces the operator's key, and signs with whichever key the record names.

var errOrdersNeedRelease6 = errors.New("the operator's key is fixed, and must be in a file, until keelhaul admin finish-upgrade has run")

// operatorOf returns the operator that a member names. Release 5 names none.
func (s *settlementClient) operatorOf(c *collateral) common.Address {
	if c.Operator == (common.Address{}) {
		return s.Genesis.Operator
	}
	return c.Operator
}

// operatorKey opens the key of the present operator.
func (s *settlementClient) operatorKey(ctx context.Context) (*operatorkey.Key, error) {
	var c collateral
	if err := s.call(ctx, &c, "keelhaul_collateral"); err != nil {
		return nil, err
	}
	return operatorkey.Open(s.Network, s.operatorOf(&c), "")
}

// sign signs an operator transaction that has its nonce, for the record as c describes it.
func (s *settlementClient) sign(ctx context.Context, c *collateral, tx *record.OperatorTx) error {
	key, err := operatorkey.Open(s.Network, s.operatorOf(c), "")
	switch {
	case err != nil:
		return err
	case c.KeyChanges == nil && key.File == nil:
		return errOrdersNeedRelease6
	case c.KeyChanges == nil && tx.Kind == record.RetireSigner && !tx.Amount.IsZero():
		return errors.New("--stolen needs keelhaul admin finish-upgrade; retire the key without it now, and with it afterwards")
	case c.KeyChanges == nil:
		return tx.Sign(s.Genesis.Hash(), key.File)
	case tx.Kind.ChangesKeys():
		tx.KeyChange = uint64(*c.KeyChanges) + 1
	}
	if tx.Kind == record.SetOperator {
		accepted, errOfSuccessor := s.successor.SignOrder(ctx, tx.Acceptance(s.Genesis.Domain()))
		tx.Accepted, err = accepted[:], errOfSuccessor
	}
	var inForce struct{ Release hexutil.Uint64 }
	if tx.Kind == record.DepositSurety { // No other kind's order depends on the release.
		err = s.call(ctx, &inForce, "keelhaul_getPayouts", key.Address)
	}
	if err == nil {
		tx.Signature, err = key.SignOrder(ctx, tx.OrderUnder(s.Genesis.Domain(), genesis.Release(inForce.Release)))
	}
	if err == nil && tx.Kind == record.SetOperator { // The change must not outrun this note.
		if err = s.successor.NotePlace(); err != nil {
			tx.Signature = [65]byte{} // It is never sent.
		}
	}
	if errors.Is(err, operatorkey.ErrNoSignature) {
		err = fmt.Errorf("%w; for the same typed data, repeat this command with --nonce %d --tag %d, if it takes those", err, tx.Nonce, tx.Tag)
	}
	return err
}

// signOverride signs an override. Settlement may be away, and this directory's notes then say who the operator is.
func (s *settlementClient) signOverride(ctx context.Context, order *protocol.OverrideOrder) error {
	asking, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	c := collateral{Operator: s.Genesis.CurrentOperator()}
	if s.call(asking, &c, "keelhaul_collateral") != nil {
		if notes, err := s.ReadNotes(disk.OS); err == nil {
			if order, isNoted := s.NotedOperator(notes); isNoted {
				c.Operator = order.Address
			}
		}
	}
	key, err := operatorkey.Open(s.Network, c.Operator, "")
	if err != nil {
		return err
	} else if key.File != nil {
		return order.Sign(s.Genesis, key.File)
	}
	signature, err := key.SignOrder(ctx, order.AsOrder(s.Genesis))
	order.Signature = signature[:]
	return err
}

type setOperatorCmd struct {
	Address checkedAddress `arg:"" help:"The address of the new key. With the present one, only --signer changes."`
	Signer  string         `placeholder:"PLACE" help:"Where that key is: file, as keelhaul key operator makes it; offline, which asks for each signature; or the URL of a signer that has eth_signTypedData (default: as noted before, or file)."`
	Nonce   *uint64        `placeholder:"N" help:"With --tag, sign the same typed data as an earlier run."`
	Tag     uint64         `placeholder:"N" help:"The tag that an earlier run has printed."`
}

func (c *setOperatorCmd) Run(ctx context.Context, parent *adminCmd) error {
	flags := operatorTxFlags{settlementFlags{configFlags{Config: parent.configDir()}}, c.Nonce, c.Tag, c.Nonce != nil && c.Tag == 0} // Any run that names this key will do.
	s, err := flags.connect()
	if err != nil {
		return err
	}
	address := common.Address(c.Address)
	var before collateral
	if err := s.call(ctx, &before, "keelhaul_collateral"); err != nil {
		return err
	} else if before.KeyChanges == nil {
		return errOrdersNeedRelease6
	}
	if s.successor, err = operatorkey.Open(s.Network, address, c.Signer); err != nil {
		return err
	}
	tx := &record.OperatorTx{Kind: record.SetOperator, Signer: address}
	if before.Operator == address && c.Signer != "" { // No nonce is that high, so this signature only shows that the place works.
		tx.Nonce--
		if _, err := s.successor.SignOrder(ctx, tx.Acceptance(s.Genesis.Domain())); err != nil {
			return err
		}
		if err := s.successor.NotePlace(); err != nil {
			return err
		}
	}
	if before.Operator != address {
		// The transaction of a command that was interrupted may get there first.
		var after collateral
		if err := flags.record(ctx, s, tx); err != nil && (s.call(ctx, &after, "keelhaul_collateral") != nil || after.Operator != address) {
			return err
		}
		fmt.Printf("%s can order nothing any more. It keeps what it has on the chains and in the ledger, so move that with its key.\n"+
			"A chain whose fee recipient it is goes on paying it, until keelhaul admin set-chain names another.\n", before.Operator)
	}
	// Another directory, or an interrupted command, may have sent the order.
	note(s.Network, func(n *config.Notes) {
		if last, isNoted := s.NotedOperator(n); !isNoted || last.Address != address || last.IsInDoubt {
			n.NoteOperator(config.OrderNote{Genesis: s.Genesis.Hash(), Nonce: uint64(before.OperatorNonce), Address: address})
		}
	})
	fmt.Printf("The operator is %s. Back up the configuration directory afresh.\n", address)
	return nil
}

type operatorKeyCmd struct {
	Config string `xor:"place" required:"" type:"path" placeholder:"DIR" help:"The configuration directory that gets the key."`
	Dir    string `xor:"place" required:"" type:"path" placeholder:"D" help:"The directory of a local network, instead of --config."`
	Out    string `xor:"place" required:"" type:"path" placeholder:"FILE" help:"A new file that gets the key instead, as on a machine that stays offline."`
}

func (c *operatorKeyCmd) Run() error {
	newKey, signer := func() (common.Address, error) { return config.NewKeyFile(func(common.Address) string { return c.Out }) }, " --signer offline"
	if c.Out == "" {
		network, err := (&configFlags{Config: c.Config, Dir: c.Dir}).load()
		if err != nil {
			return err
		}
		newKey, signer = network.NewOperatorKey, ""
	}
	address, err := newKey()
	if err == nil {
		fmt.Printf("The new key's address is %s\nBack the key up, and then run: keelhaul admin --config DIR set-operator %[1]s%s\n", address, signer)
	}
	return err
}

type signCmd struct {
	KeyFile string `arg:"" type:"existingfile" help:"The key, in hex or as a keystore."`
}

func (c *signCmd) Run() error {
	key, err := config.ReadKeyFile(c.KeyFile)
	if err != nil {
		return err
	}
	var data apitypes.TypedData
	if err := json.NewDecoder(os.Stdin).Decode(&data); err != nil || data.Domain.Name != "Keelhaul" {
		return errors.Join(errors.New("give the line of typed data that a keelhaul command has printed on the standard input"), err)
	}
	signature, err := operatorkey.Sign(&data, key)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%s has signed this %s for the network %s:\n", crypto.PubkeyToAddress(key.PublicKey), data.PrimaryType, data.Domain.Salt)
	for _, field := range data.Types[data.PrimaryType] {
		fmt.Fprintf(os.Stderr, "  %-10s %q\n", field.Name, data.Message[field.Name])
	}
	_, err = fmt.Println(hexutil.Encode(signature))
	return err
}
