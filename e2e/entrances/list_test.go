package entrances

import (
	"go/scanner"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	address = `"0x00000000000000000000000000000000000000fe"`
	hash    = `"0x00000000000000000000000000000000000000000000000000000000000000fe"`
)

// methodsByParams has every JSON-RPC method of any role, under the parameters with which it is called.
var methodsByParams = map[string]string{
	``: `eth_accounts eth_baseFee eth_blockNumber eth_chainId eth_gasPrice eth_maxPriorityFeePerGas eth_newBlockFilter
		eth_newPendingTransactionFilter eth_syncing net_listening net_version web3_clientVersion rpc.discover
		keelhaul_collateral keelhaul_getChains keelhaul_getRetiredSigners keelhaul_getSigners keelhaul_getSupply
		keelhaul_getTransit keelhaul_network keelhaul_slots`,
	address:                       `keelhaul_getBalance keelhaul_getPayouts keelhaul_getStatement keelhaul_getHeldNonce`,
	`{"sender":` + address + `}`:  `keelhaul_getOpenPromises`,
	`"0x1",` + address:            `keelhaul_getWithdrawals`,
	address + `,"latest"`:         `eth_getBalance eth_getCode eth_getTransactionCount`,
	address + `,"0x0","latest"`:   `eth_getStorageAt`,
	address + `,["0x0"],"latest"`: `eth_getProof`,
	`{"to":` + address + `}`:      `eth_call eth_createAccessList eth_estimateGas`,
	`"0x400","latest"`:            `eth_feeHistory`,
	`{"fromBlock":"earliest"}`:    `eth_getLogs eth_newFilter`,
	`"latest",true`:               `eth_getBlockByNumber`,
	`"latest","0x0"`:              `eth_getTransactionByBlockNumberAndIndex eth_getUncleByBlockNumberAndIndex`,
	hash + `,true`:                `eth_getBlockByHash`,
	hash + `,"0x0"`:               `eth_getTransactionByBlockHashAndIndex eth_getUncleByBlockHashAndIndex`,
	`"quay","eth_getBlockByNumber",["latest",true]`:    `keelhaul_readChain`,
	`{},"eth_call",[{"to":` + address + `},"pending"]`: `keelhaul_atPending`,
	`[{}]`: `keelhaul_getResults`,

	`null`:                                `keelhaul_readResults`,
	address + `,[{"to":` + address + `}]`: `keelhaul_estimateCalls`,
	`{"txs":["0x00"]}`:                    `eth_callBundle`,
	`{"blockStateCalls":[{}]}`:            `eth_simulateV1`,
	`{"to":` + address + `},"latest",{"tracer":"callTracer"}`: `debug_traceCall`,
	hash + `,{"tracer":"callTracer"}`:                         `debug_traceTransaction`,

	`"newHeads"`: `eth_subscribe`,
	`"promises"`: `keelhaul_subscribe keelhaul_getEvents keelhaul_getFullPages`,
	`"0x00"`:     `eth_sendRawTransaction eth_sendRawTransactionSync keelhaul_move`,
	`"latest"`: `eth_getBlockReceipts eth_getBlockTransactionCountByNumber eth_getHeaderByNumber
		eth_getUncleCountByBlockNumber keelhaul_getSettlementBlock`,
	hash: `eth_getBlockTransactionCountByHash eth_getHeaderByHash eth_getUncleCountByBlockHash eth_getRawTransactionByHash
		eth_getTransactionByHash eth_getTransactionReceipt keelhaul_findPromise keelhaul_getLegBlock
		keelhaul_getReceipt keelhaul_getTransactionStatus keelhaul_isLatestPayment`,
	`"0x1"`: `keelhaul_getKeyChanges eth_getFilterChanges eth_getFilterLogs eth_uninstallFilter eth_unsubscribe keelhaul_unsubscribe
		keelhaul_getFinalBlock keelhaul_getPromiseLog keelhaul_getVerdict keelhaul_getVerdicts keelhaul_hasReached keelhaul_isIndexedFrom`,
	`{}`: `eth_sendBundle keelhaul_claim keelhaul_mergeFilter keelhaul_payout keelhaul_promise keelhaul_quote
		keelhaul_getExcerpt keelhaul_readFilter keelhaul_reportConflict keelhaul_reportSplit`,
}

// methods yields each method with its parameters.
func methods(yield func(name, params string) bool) {
	for params, names := range methodsByParams {
		for name := range strings.FieldsSeq(names) {
			if !yield(name, params) {
				return
			}
		}
	}
}

// polls are the methods that wait for their client's rate at a gateway, instead of being refused.
var polls = strings.Fields(`eth_getTransactionCount eth_getTransactionByHash eth_getTransactionReceipt eth_subscribe eth_unsubscribe`)

// routes has every HTTP request that any role serves, but for JSON-RPC, and those that only get a redirect or an error.
// TestEveryWayInIsCharged has the requests that no handler sees.
var routes = []string{
	"GET /healthz", "GET /readyz", "GET /status", "GET /metrics", "GET /seen", "GET /inheritance",
	"GET /genesis.json", "GET /chains.json", "GET /record/v1", "GET /record/v1/stored", "GET /record/v1/roots",
	"GET /record/opinion", "GET /chain/{chain}/genesis.json",
	"GET /blocks/v1", "GET /state/v1", "GET /chain/{chain}/blocks/v1", "GET /chain/{chain}/state/v1",
	"GET /dashboard", "GET /dashboard/", "GET /dashboard/overview", "POST /dashboard/rpc", "GET /dashboard/controls",
	"POST /dashboard/controls/swap/{chain}", "POST /dashboard/controls/kill", "POST /dashboard/controls/lag/{chain}",
	"POST /fault", "GET /debug/pprof/", "GET /debug/pprof/profile", "GET /debug/pprof/trace",
	"GET /", "OPTIONS /", "GET /chain/{chain}", "OPTIONS /chain/{chain}/", "POST /chain/nowhere", "POST /chain/",
	"GET /chain/{chain}/early", "OPTIONS /chain/{chain}/early/", "POST /chain/tallis/early", "POST /chain//early",
	"POST /chain//", "POST //", "POST /nothing",
}

var (
	methodName = regexp.MustCompile(`^(eth|keelhaul|net|web3|debug|txpool|admin)_[[:alnum:]%]+$|^rpc\.\w+$`)
	routePart  = regexp.MustCompile(`^([A-Z]+ )?/[\w{][\w/.{}$]*$`)
)

// notMethods are notifications, the start of two methods' names, a metric, a name with which nodes probe, and a method of remote signers.
var notMethods = []string{"eth_subscription", "keelhaul_subscription", "eth_getBlockBy", "keelhaul_ready", "rpc.probe", "eth_signTypedData"}

// engineMethods are those that only a chain's node may call, at its engine. No entrance serves them.
var engineMethods = strings.Fields(`eth_estimateCalls eth_haveCode eth_haveNonces eth_locate eth_rawReceipts eth_readStored
	eth_resultsAfter eth_tryBundle eth_useTool`)

func TestEveryMethodAndRouteOfTheSourceIsListed(t *testing.T) {
	listed := slices.Concat(notMethods, engineMethods)
	for name := range methods {
		listed = append(listed, name)
	}
	err := filepath.WalkDir("../../internal", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "testing" || entry.Name() == "geth": // These serve no public port.
			return fs.SkipDir
		case filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go"):
			return nil
		}
		source, err := os.ReadFile(path)
		hasRoutes := regexp.MustCompile(`[mM]ux\.Handle|Path += "/`).Match(source)
		for _, text := range stringsOf(source) {
			if methodName.MatchString(text) && !slices.Contains(listed, strings.Replace(text, "%s", "Hash", 1)) {
				t.Errorf("%s has the method %s; add it to methodsByParams", path, text)
			}
			isEnd := func(route string) bool { return strings.HasSuffix(route, strings.TrimSuffix(text, "{$}")) }
			if hasRoutes && routePart.MatchString(text) && !slices.ContainsFunc(routes, isEnd) {
				t.Errorf("%s has the path %s; add it to routes", path, text)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// stringsOf returns the string literals of a Go file.
func stringsOf(source []byte) (literals []string) {
	var s scanner.Scanner
	s.Init(token.NewFileSet().AddFile("", 1, len(source)), source, nil, 0)
	for {
		switch _, kind, text := s.Scan(); kind {
		case token.EOF:
			return literals
		case token.STRING:
			literal, _ := strconv.Unquote(text)
			literals = append(literals, literal)
		}
	}
}
