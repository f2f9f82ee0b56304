package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/promise"
)

func TestSendCallsNoGatewayIfItCannotSaveTheReceipt(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("a gateway was called")
	}))
	defer gateway.Close()
	send := sendCmd{Out: filepath.Join(t.TempDir(), "missing", "receipt.json")}
	send.URL = []string{gateway.URL}
	if err := send.Run(t.Context()); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("got %v", err)
	}
}

func TestASendThatFailsLeavesTheFileOfOutAsItWas(t *testing.T) {
	dir := t.TempDir()
	earlier, absent := filepath.Join(dir, "earlier.json"), filepath.Join(dir, "absent.json")
	if err := os.WriteFile(earlier, []byte("receipt"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{earlier, absent} {
		if (&sendCmd{Out: path}).Run(t.Context()) == nil {
			t.Fatal("it was sent to no gateway")
		}
	}
	text, _ := os.ReadFile(earlier)
	if _, err := os.Stat(absent); string(text) != "receipt" || err == nil {
		t.Errorf("the earlier file holds %q, and the absent one gives %v", text, err)
	}
}

func TestACommandThatWaitsForANamedPipeCanBeInterrupted(t *testing.T) {
	out, network := filepath.Join(t.TempDir(), "out"), filepath.Join(t.TempDir(), "network")
	if err := errors.Join(syscall.Mkfifo(out, 0o600), syscall.Mkfifo(network, 0o600)); err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	err := (&sendCmd{Out: out}).report(ctx, new(client.Client), new(promise.Receipt))
	if !errors.Is(err, context.Canceled) {
		t.Errorf("send got %v", err)
	}
	if err := (&verifyCmd{Network: network}).Run(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("verify got %v", err)
	}
}

func TestACommandThatWaitsForItsInputCanBeInterrupted(t *testing.T) {
	input, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	claim := claimCmd{receiptArg: receiptArg{input}, nodeFlags: nodeFlags{URL: []string{"http://127.0.0.1:0"}}}
	if err := claim.Run(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

// Printing to a closed pipe ends the process, so by then the file must exist.
func TestSendSavesTheReceiptBeforeItPrints(t *testing.T) {
	// The receipt is saved to the same pipe as standard output, so that the order shows.
	output, stdout, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func(real *os.File) { os.Stdout = real }(os.Stdout)
	os.Stdout = stdout
	send := sendCmd{Out: fmt.Sprint("/dev/fd/", stdout.Fd())}
	err = send.report(t.Context(), new(client.Client), new(promise.Receipt))
	if err := errors.Join(err, stdout.Close()); err != nil {
		t.Fatal(err)
	}
	if text, _ := io.ReadAll(output); !strings.HasPrefix(string(text), `{"promise":`) {
		t.Errorf("the order is wrong:\n%s", text)
	}
}

func TestSendExitsWithThreeUnlessThePaymentWasNotMade(t *testing.T) {
	for err, want := range map[error]bool{
		client.ErrOutcomeUnknown:  true,
		client.ErrAlreadyIncluded: true,
		&client.Error{Reason: client.ErrNonceTooLow, MayBePromised: true}: true,
		&client.Error{Reason: client.ErrNonceTooLow}:                      false,
		client.ErrUnavailable: false,
	} {
		if _, got := withExitCode(new(sendCmd).advise(err, nil, "")).(promisedError); got != want {
			t.Errorf("for %#v, exit code 3 is %v", err, got)
		}
	}
}

func TestArgumentsThatWouldMakeACommandDoSomethingElseAreRefused(t *testing.T) {
	const to = "0x70997970C51812dc3A010C7d01b50e0d17dc79C8"
	zero := common.Address{}.Hex()
	parse := func(args string) (*cli, error) {
		parsed := new(cli)
		_, err := kong.Must(parsed).Parse(strings.Split(args, " "))
		return parsed, err
	}
	for args, isRight := range map[string]bool{
		"send --url a --url b --to " + to:  true,
		"send --to " + strings.ToLower(to): true,
		"send --to 0X" + to[2:]:            true,
		"send --to " + to[:41] + "9":       false,
		"send --to " + to + " --to " + to:  false,
		"send --tx ":                       false,
		"send --key ":                      false,
		"verify --tx=":                     false,

		"send --dir d":         true,
		"send --url a --dir d": false,

		"collateral add-signer --config c " + to:            true,
		"collateral add-signer --config c " + to[:41] + "9": false,
		"collateral add-signer --config c " + zero:          false,
		"collateral retire-signer --config c " + zero:       true,
	} {
		if _, err := parse(args); isRight != (err == nil) {
			t.Errorf("%q got %v", args, err)
		}
	}
	t.Setenv("KEELHAUL_PRIVATE_KEY", "")
	parsed, err := parse("send")
	if err == nil {
		_, err = parsed.Send.signAndSend(t.Context(), nil, client.Options{})
	}
	if err == nil {
		t.Error("an empty KEELHAUL_PRIVATE_KEY is accepted")
	}
}

func TestEveryTransactionOfABundleMayHaveItsOwnFlag(t *testing.T) {
	raw, err := types.NewTx(&types.DynamicFeeTx{}).MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	tx := fmt.Sprintf("%#x", raw)
	for _, command := range []string{"send", "verify"} {
		parsed := new(cli)
		_, err := kong.Must(parsed).Parse([]string{command, "--tx", tx, "--tx", tx})
		if count := len(parsed.Send.Tx) + len(parsed.Verify.Tx); err != nil || count != 2 {
			t.Errorf("%s got %d transactions, and %v", command, count, err)
		}
		if _, err := kong.Must(new(cli)).Parse([]string{command, "--tx", tx + ","}); err == nil {
			t.Errorf("%s accepts a list whose last transaction is empty", command)
		}
	}
}
