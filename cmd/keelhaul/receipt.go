package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// This file holds what send, verify, verdict and claim share.

// nodeFlags are the flags that say which nodes a client command calls.
type nodeFlags struct {
	URL []string `env:"KEELHAUL_URL" default:"http://127.0.0.1:8545" help:"The URLs of one or more gateways. For verdict and claim, settlement members work too."`
	Dir string   `type:"path" placeholder:"D" help:"Use the gateways of the local network in D."`
}

// Validate refuses an empty argument, which kong would take for a flag that is not given, a repeated flag of which kong
// would keep only the last value, and a flag that another would override. In a script, each would make the command do
// something else and succeed.
func (nodeFlags) Validate(command *kong.Context) error {
	for _, arg := range command.Args {
		hasEmptyValue := strings.HasPrefix(arg, "--") && strings.HasSuffix(arg, "=") && strings.Count(arg, "=") == 1
		hasEmptyLastItem := strings.HasSuffix(arg, ",")
		if arg == "" || hasEmptyValue || hasEmptyLastItem {
			return errors.New("an argument is empty; is a variable not set?")
		}
	}
	given := map[string]bool{}
	for _, path := range command.Path {
		flag := path.Flag
		if flag == nil {
			continue
		}
		if given[flag.Name] && flag.Target.Kind() != reflect.Slice {
			return fmt.Errorf("--%s is given twice, and takes only one value", flag.Name)
		}
		given[flag.Name] = true
	}
	if given["url"] && given["dir"] {
		return errors.New("--url and --dir both name a network; give only one")
	}
	if given["key"] && given["tx"] && command.Selected().Name == "send" {
		return errors.New("the transactions of --tx are signed already; leave out --key")
	}
	return nil
}

func (f nodeFlags) urls() ([]string, error) {
	if f.Dir == "" {
		return f.URL, nil
	}
	network, err := config.Load(devnet.ConfigDir(f.Dir))
	if err != nil {
		return nil, err
	}
	return gatewaysIn(network), nil
}

// gatewaysIn returns the URLs of a network's gateways for a client. Its operator has chosen which of them serve plain HTTP.
func gatewaysIn(network *config.Network) (urls []string) {
	for _, url := range network.URLs(config.Gateway)() {
		urls = append(urls, url+"?insecure")
	}
	return urls
}

func (f nodeFlags) dial(ctx context.Context) (*client.Client, error) {
	urls, err := f.urls()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	c, err := client.Dial(ctx, urls...)
	if err != nil {
		return nil, fmt.Errorf("%w\nStart a network with keelhaul up, or name one with --url or --dir", err)
	}
	return c, nil
}

// receiptArg is the argument of every command that reads a receipt.
type receiptArg struct {
	Receipt *os.File `arg:"" optional:"" default:"-" help:"A file with the receipt as JSON (default: standard input)."`
}

// fileGrace is how long the use of a file may go on after a signal, so that a receipt that is being saved is saved.
const fileGrace = 500 * time.Millisecond

// interruptibly runs use, which opens, reads or writes a file. With a terminal or a pipe that can wait for ever and
// cannot be interrupted, so use is abandoned soon after ctx ends.
func interruptibly(ctx context.Context, use func() error) error {
	done := make(chan error, 1)
	go func() { done <- use() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(fileGrace):
		return context.Cause(ctx)
	}
}

// read returns the receipt.
func (a receiptArg) read(ctx context.Context) (*promise.Receipt, error) {
	var text []byte
	err := interruptibly(ctx, func() (err error) {
		text, err = io.ReadAll(textfile.NewReader(io.LimitReader(a.Receipt, 1<<20)))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("no receipt came from %s: %w", a.Receipt.Name(), err)
	}
	receipt := new(promise.Receipt)
	if err := json.Unmarshal(text, receipt); err != nil {
		return nil, fmt.Errorf("%s should hold a receipt, as keelhaul send --json prints it: %w", a.Receipt.Name(), err)
	}
	return receipt, nil
}

// open returns the receipt, and a client of the record in which to look for the receipt's promise.
func (a receiptArg) open(ctx context.Context, nodes nodeFlags) (*promise.Receipt, *client.Record, error) {
	urls, err := nodes.urls()
	if err != nil {
		return nil, nil, err
	}
	if len(urls) == 0 {
		return nil, nil, errors.New("name a node with --url")
	}
	receipt, err := a.read(ctx)
	return receipt, client.NewRecord(urls[0], urls[1:]...), err
}

// signedTxs is a flag that lists signed transactions in 0x-hex.
type signedTxs []signedTx

type signedTx struct{ tx *types.Transaction }

func (s *signedTx) UnmarshalText(text []byte) error {
	raw, err := hexutil.Decode(string(text))
	s.tx = new(types.Transaction)
	if err == nil {
		err = s.tx.UnmarshalBinary(raw)
	}
	if err != nil {
		return fmt.Errorf("%.20q… is not a signed transaction in 0x-hex", text)
	}
	return nil
}

func (s signedTxs) list() (txs []*types.Transaction) {
	for _, signed := range s {
		txs = append(txs, signed.tx)
	}
	return txs
}

// describe prints the place of each leg of a promise, and the penalty that is paid if the promise breaks.
func describe(network *client.Network, receipt *promise.Receipt) {
	p := &receipt.Promise
	for _, leg := range p.Legs {
		chain, _ := network.ChainByID(leg.ChainID)
		fmt.Printf("  %-9s block %d (seals at %s), position %d: %s\n", chain.Name, leg.BlockNumber,
			network.Seal(leg).Format(time.TimeOnly), leg.Position, leg.TxHash)
	}
	fmt.Printf("Unless every leg is final in its place by settlement block %d, %s is paid %s ether.\n", p.Deadline,
		p.Beneficiary, inEther(p.Penalty.ToBig()))
}
