package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/promise"
)

type sendCmd struct {
	Chains []string        `arg:"" optional:"" help:"The chains' names. The request gets one leg for each name (default: one leg on the first chain)."`
	To     *common.Address `xor:"to" placeholder:"ADDRESS" help:"The recipient of each leg (default: the sender)."`
	Value  etherAmount     `xor:"value" placeholder:"ETHER" help:"The amount of ether that each leg sends."`
	Data   hexData         `xor:"data" placeholder:"HEX" help:"Each leg's call data."`
	Key    string          `env:"KEELHAUL_PRIVATE_KEY" placeholder:"HEX" help:"The sender's private key (default: a new one, which has funds on a local network)."`
	Tx     signedTxs       `xor:"to,value,data,price" placeholder:"HEX" help:"Send transactions that are signed already."`

	MaxGasPrice    gweiAmount  `xor:"price" placeholder:"GWEI" help:"The highest gas price to pay when a chain is congested (default: 1000)."`
	MaxBlocksAhead uint64      `placeholder:"N" help:"How many open blocks the promise may choose from. 1 accepts only the first (default: 3)."`
	MinPenalty     etherAmount `placeholder:"ETHER" help:"Accept no promise whose penalty is lower."`
	Salt           common.Hash `placeholder:"HEX" help:"The request's salt. Use a new salt to get a new promise for transactions whose promise broke."`

	Out  string `type:"path" placeholder:"FILE" help:"Also save the receipt in this file."`
	Wait bool   `xor:"wait" help:"Wait for the verdict too."`
	JSON bool   `xor:"wait" help:"Print the receipt as JSON, which verify, verdict and claim read."`
	nodeFlags
}

func (c *sendCmd) Run(ctx context.Context) error {
	gateways, err := c.dial(ctx)
	if err != nil {
		return err
	}
	receipt, err := c.requestPromise(ctx, gateways)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(receipt)
	} else {
		fmt.Printf("Promise %d is signed, and its receipt is verified.\n", receipt.Promise.Sequence)
		describe(gateways.Network(), receipt)
	}
	if c.Out != "" {
		err = cmp.Or(err, os.WriteFile(c.Out, append(receipt.AppendJSON(nil), '\n'), 0o644))
	}
	if err != nil || !c.Wait {
		return err
	}
	verdict, err := gateways.WaitVerdict(ctx, receipt)
	if err == nil {
		fmt.Println(explain(receipt, verdict))
	}
	return err
}

// requestPromise gets a promise for the transactions of --tx, or else for new transactions that it builds and signs.
func (c *sendCmd) requestPromise(ctx context.Context, gateways *client.Client) (*promise.Receipt, error) {
	options := client.Options{MaxBlocksAhead: c.MaxBlocksAhead, MinPenalty: c.MinPenalty.wei.ToBig(), Salt: c.Salt}
	if len(c.Tx) > 0 && len(c.Chains) > 0 {
		return nil, errors.New("a signed transaction names its own chain; give either chains or --tx")
	}
	if len(c.Tx) > 0 {
		return gateways.Promise(ctx, c.Tx.list(), options)
	}
	key, err := crypto.GenerateKey()
	if c.Key != "" {
		key, err = crypto.HexToECDSA(strings.TrimPrefix(c.Key, "0x"))
	}
	if err != nil {
		return nil, errors.New("give the private key as 64 hex digits")
	}
	if len(c.Chains) == 0 {
		c.Chains = []string{gateways.Network().Chains[0].Name}
	}
	var calls []client.Call
	for _, chain := range c.Chains {
		to := cmp.Or(c.To, new(crypto.PubkeyToAddress(key.PublicKey)))
		calls = append(calls, client.Call{
			Chain: strings.ToLower(chain), To: *to, Value: c.Value.wei.ToBig(), Data: c.Data.Bytes,
			MaxGasPrice: c.MaxGasPrice.wei,
		})
	}
	future := gateways.Pipeline(ctx, key).Send(options, calls...)
	receipt, err := future.Wait()
	if errors.Is(err, client.ErrUnderpriced) {
		err = fmt.Errorf("%w\nTo pay that much, raise --max-gas-price", err)
	}
	if errors.Is(err, client.ErrOutcomeUnknown) {
		err = fmt.Errorf("%w\nIt may have been promised. To find out without paying twice, send it again with", err)
		for _, tx := range future.Txs() {
			raw, _ := tx.MarshalBinary() // Encoding cannot fail, because the transaction was encoded when it was sent.
			err = fmt.Errorf("%w --tx %#x", err, raw)
		}
	}
	return receipt, err
}

// hexData is a flag that holds bytes in 0x-hex.
type hexData struct{ hexutil.Bytes }
