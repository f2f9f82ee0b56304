package operatorkey

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

const (
	// remoteTimeout leaves time for a person at the signer to approve.
	remoteTimeout = 5 * time.Minute
	// codeUserRejected is the error of EIP-1193 for a request that a person has declined.
	codeUserRejected = 4001
)

// remoteMethods are the names under which signers offer EIP-712: wallets and nodes, Web3Signer, and Clef.
var remoteMethods = []string{"eth_signTypedData_v4", "eth_signTypedData", "account_signTypedData"}

// declined matches how wallets and Clef say that a person has declined, where they have no code for it.
var declined = regexp.MustCompile(`(?i)\b(user (rejected|denied|cancel+ed)|request denied)\b`)

var errDeclined = errors.New("it was declined")

// askRemote tries each name, until one gives a signature or a person declines. Signers share no way to say that they lack a method.
// Web3Signer passes such a call to a node behind it, and answers with whatever comes of that.
func (k *Key) askRemote(ctx context.Context, request map[string]any) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, remoteTimeout)
	defer cancel()
	var failures []string
	for _, method := range remoteMethods {
		signature, err := callSigner(ctx, k.place, method, k.Address, request)
		if err == nil {
			return signature, nil
		}
		failures = append(failures, fmt.Sprintf("%s: %.300s", method, err))
		if errors.Is(err, errDeclined) || ctx.Err() != nil {
			break
		}
	}
	// The causes are quoted, so that none passes for an answer of settlement.
	return nil, fmt.Errorf("the remote signer of %s has not signed, so nothing was sent: %s", k.Address, strings.Join(failures, "; "))
}

// callSigner returns the signature in the answer to one call. Unlike a call of a node, it assumes nothing of the answer's ID, or of
// an error's data.
func callSigner(ctx context.Context, url, method string, params ...any) ([]byte, error) {
	body, err := rpcclient.EncodeCall(method, params)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, rpcclient.HideSecrets(err)
	}
	request.Header.Set("Content-Type", "application/json")
	text, status, err := rpcclient.Direct(request)
	if err != nil {
		return nil, rpcclient.HideSecrets(err)
	}
	var answer struct {
		Result string
		Error  *struct {
			Code    float64
			Message string
		}
	}
	switch err := json.Unmarshal(text, &answer); {
	case answer.Error != nil && (answer.Error.Code == codeUserRejected || declined.MatchString(answer.Error.Message)):
		return nil, fmt.Errorf("%w (%s)", errDeclined, answer.Error.Message)
	case answer.Error != nil && answer.Error.Message != "":
		return nil, errors.New(answer.Error.Message)
	case err != nil || answer.Result == "" || answer.Result == "0x":
		return nil, fmt.Errorf("it answered %s with no signature", status)
	}
	return decodeSignature(answer.Result)
}
