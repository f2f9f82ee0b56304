// Package internal_test checks the direction of the imports between Keelhaul's packages.
package internal_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const modulePrefix = "github.com/keelhaul/keelhaul/"

// A set is a list of patterns. As in the go command, "a/..." matches the package a and every package below it.
// Keelhaul's packages are written without the module's prefix.
type set []string

var (
	gateway    = set{"internal/gateway/..."}
	sequencer  = set{"internal/sequencer/..."}
	chain      = set{"internal/chain/..."}
	settlement = set{"internal/settlement/..."}
	oracle     = set{"internal/oracle/..."}
	roles      = slices.Concat(gateway, sequencer, chain, settlement, oracle)

	core      = set{"internal/core/..."}
	platform  = set{"internal/platform/..."}
	ops       = set{"internal/ops/..."}
	recovery  = set{"internal/recovery/..."}
	outsider  = set{"internal/outsider/..."}
	testTools = set{"internal/testing/..."}
	public    = set{"client/...", "promise/..."}

	// record is the format, the rules and the stores on which both settlement and the oracle stand.
	record = set{"internal/record/..."}

	// rollup is the store of a chain's blocks, which the chain and the keepers of its copies share.
	rollup = set{"internal/rollup/..."}

	// stages are the path of a request through a sequencer, from top to bottom, and then what follows the answer.
	stages = inSequencer("intake", "order", "deliver", "answer", "history")
	// views are what those stages know of the book and of the other nodes.
	views = inSequencer("timing", "book", "load", "epochs", "settle", "chains")
	// guards watch a sequencer from beside the path.
	guards = inSequencer("witnesses", "offer", "grant")

	// logStorage and logRules are the packages on which a replica of package raftlog stands.
	logStorage = set{"internal/platform/raftlog/storage"}
	logRules   = set{"internal/platform/raftlog/voting", "internal/platform/raftlog/leadership"}

	// The public packages must build on every operating system, so they may import only these internal packages.
	portable = set{
		"internal/core/genesis",
		"internal/core/penalty",
		"internal/core/refusal",
		"internal/platform/batchcrypto/keccak",
		"internal/platform/fasthex",
		"internal/platform/jsonrpc/rpcclient",
	}

	pure = set{
		"internal/core/penalty",
		"internal/gateway/forwarder",
		"internal/record/ledger",
		"internal/record",
		"internal/record/rules",
		"internal/sequencer/admission",
	}

	// inputAndOutput is the network, the disk, logs, metrics and the clock. Every package of Keelhaul that does I/O
	// imports one of these, and so is forbidden with them.
	inputAndOutput = set{
		"net/...", "os/...", "syscall", "golang.org/x/sys/unix", "log/...", "github.com/prometheus/...", clock,
	}
)

// inSequencer returns the sequencer's packages of those names.
func inSequencer(names ...string) (packages set) {
	for _, name := range names {
		packages = append(packages, "internal/sequencer/"+name)
	}
	return packages
}

// wholeBook is a package that does not exist. A file counts as importing it if the file uses one of the bookHandles.
const wholeBook = "the book itself"

// bookHandles are the names by which a package can come to change a sequencer's book.
var bookHandles = []string{"admission.Book", "admission.New", "admission.Restore", "book.State"}

// clock is a package that does not exist. A file counts as importing it if the file uses one of the clockFunctions.
const clock = "the clock"

// clockFunctions are the functions of the package time that read the clock or wait for it.
var clockFunctions = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}

// A rule says that some packages must not import some others, directly or through other packages of Keelhaul.
// Test files are exempt, and the imports of third-party libraries are not followed.
type rule struct {
	name      string
	packages  set
	forbidden set
	except    set
	// isDirect limits the rule to what the packages import themselves.
	isDirect bool
	// example is an importer and an import that break the rule. It shows that the rule can fail.
	example [2]string
}

var rules = []rule{
	{
		name:     "the gateway imports no other role",
		packages: gateway, forbidden: slices.Concat(roles, record), except: gateway,
		example: [2]string{"internal/gateway/ethrpc", "internal/record/ledger"},
	},
	{
		name:     "the sequencer imports no other role",
		packages: sequencer, forbidden: slices.Concat(roles, record), except: sequencer,
		example: [2]string{"internal/sequencer", "internal/chain"},
	},
	{
		name:     "a sequencer's intake imports no later stage",
		packages: inSequencer("intake"), forbidden: stages,
		example: [2]string{"internal/sequencer/intake", "internal/sequencer/history"},
	},
	{
		name:     "a sequencer's ordering imports no later stage",
		packages: inSequencer("order"), forbidden: stages, except: inSequencer("intake"),
		example: [2]string{"internal/sequencer/order", "internal/sequencer/deliver"},
	},
	{
		name:     "a sequencer's delivery imports no later stage",
		packages: inSequencer("deliver"), forbidden: stages, except: inSequencer("intake", "order"),
		example: [2]string{"internal/sequencer/deliver", "internal/sequencer/answer"},
	},
	{
		name:     "a sequencer's answers do not wait for its history",
		packages: inSequencer("answer"), forbidden: inSequencer("history"),
		example: [2]string{"internal/sequencer/answer", "internal/sequencer/history"},
	},
	{
		name:     "a sequencer's views and guards import no stage",
		packages: slices.Concat(views, guards), forbidden: stages,
		example: [2]string{"internal/sequencer/chains", "internal/sequencer/intake"},
	},
	{
		name:     "the path of a request imports no guard",
		packages: slices.Concat(stages, views), forbidden: guards,
		example: [2]string{"internal/sequencer/deliver", "internal/sequencer/witnesses"},
	},
	{
		name:      "only a sequencer's ordering can change the book",
		packages:  slices.Concat(guards, inSequencer("intake", "deliver", "answer", "history", "load", "epochs", "settle", "chains")),
		forbidden: set{wholeBook}, isDirect: true,
		example: [2]string{"internal/sequencer/chains", wholeBook},
	},
	{
		name:     "a sequencer's views, ordering and delivery are given the time",
		packages: slices.Concat(views, inSequencer("order", "deliver")), forbidden: set{clock}, isDirect: true,
		example: [2]string{"internal/sequencer/order", clock},
	},
	{
		name:     "a chain imports no other role",
		packages: chain, forbidden: slices.Concat(roles, record), except: chain,
		example: [2]string{"internal/chain", "internal/sequencer/admission"},
	},
	{
		name:     "a chain's state machine knows neither its disk nor its clients",
		packages: set{"internal/chain/machine", "internal/chain/engine"}, forbidden: chain, except: set{"internal/chain/engine"},
		example: [2]string{"internal/chain/machine", "internal/chain/history"},
	},
	{
		name:     "a chain's disk does not know its clients",
		packages: set{"internal/chain/store", "internal/chain/history"}, forbidden: set{"internal/chain/rpc"},
		example: [2]string{"internal/chain/history", "internal/chain/rpc"},
	},
	{
		name:     "a chain's reads cannot write its disk",
		packages: set{"internal/chain/rpc"}, forbidden: set{"internal/chain/store"},
		example: [2]string{"internal/chain/rpc", "internal/chain/store"},
	},
	{
		name:     "no running chain imports the salvage",
		packages: set{"internal/chain"}, forbidden: set{"internal/chain/salvage"},
		example: [2]string{"internal/chain/store", "internal/chain/salvage"},
	},
	{
		name:     "the oracle imports no other role",
		packages: oracle, forbidden: roles, except: oracle,
		example: [2]string{"internal/oracle", "internal/settlement"},
	},
	{
		name:     "settlement imports no other role",
		packages: settlement, forbidden: roles, except: settlement,
		example: [2]string{"internal/settlement", "internal/oracle"},
	},
	{
		name:     "the record imports no role",
		packages: record, forbidden: slices.Concat(roles, ops),
		example: [2]string{"internal/record/verdictstore", "internal/settlement"},
	},
	{
		name:     "the store of a chain's blocks imports no role",
		packages: rollup, forbidden: slices.Concat(roles, record, ops),
		example: [2]string{"internal/rollup/copies", "internal/chain"},
	},
	{
		name:     "no role imports an operator's tool",
		packages: roles, forbidden: ops,
		example: [2]string{"internal/gateway", "internal/ops/dashboard"},
	},
	{
		name:     "no running node imports the recovery, or an outsider's tools",
		packages: slices.Concat(roles, record, core, platform, ops), forbidden: slices.Concat(recovery, outsider),
		example: [2]string{"internal/settlement", "internal/recovery"},
	},
	{
		name:     "the operator's tools import no role",
		packages: ops, forbidden: roles,
		example: [2]string{"internal/ops/monitor", "internal/sequencer"},
	},
	{
		name:     "core and platform import nothing that is built on them",
		packages: slices.Concat(core, platform), forbidden: slices.Concat(roles, record, ops),
		example: [2]string{"internal/platform/node", "internal/ops/monitor"},
	},
	{
		name:      "only tests, commands and other test tools import the test tools",
		packages:  slices.Concat(roles, record, core, platform, ops, recovery, public),
		forbidden: testTools,
		example:   [2]string{"internal/ops/dashboard", "internal/testing/devnet"},
	},
	{
		name:     "the pure state machines do no I/O and read no clock",
		packages: pure, forbidden: inputAndOutput,
		example: [2]string{"internal/core/protocol", "internal/platform/config"},
	},
	{
		name:     "the rules of the replicated log import no other part of it",
		packages: logRules, forbidden: set{"internal/platform/raftlog/..."},
		example: [2]string{"internal/platform/raftlog/voting", "internal/platform/raftlog/leadership"},
	},
	{
		name:     "the rules of voting and of leadership know no raft, do no I/O and read no clock",
		packages: logRules, forbidden: slices.Concat(inputAndOutput, set{"go.etcd.io/..."}),
		example: [2]string{"internal/platform/raftlog/leadership", "go.etcd.io/raft/v3"},
	},
	{
		name:     "the storage of the replicated log imports no other part of it but the rules of voting",
		packages: logStorage, forbidden: set{"internal/platform/raftlog/..."}, except: set{"internal/platform/raftlog/voting"},
		example: [2]string{"internal/platform/raftlog/storage", "internal/platform/raftlog/leadership"},
	},
	{
		name:     "the storage of the replicated log talks to no peer",
		packages: logStorage, forbidden: set{"internal/platform/transport/...", "internal/platform/node/..."},
		example: [2]string{"internal/platform/raftlog/storage", "internal/platform/transport"},
	},
	{
		name:     "the public packages import no server code",
		packages: public, forbidden: set{"internal/..."}, except: portable,
		example: [2]string{"internal/platform/jsonrpc/rpcclient", "internal/platform/ratelimit"},
	},
	{
		name:     "the audit shares no judging code with the roles that it audits",
		packages: set{"internal/testing/audit/..."}, forbidden: slices.Concat(roles, record),
		example: [2]string{"internal/testing/history", "internal/record/rules"},
	},
	{
		name:     "the independent checker shares no code with the system",
		packages: set{"e2e/check/..."}, forbidden: slices.Concat(set{"internal/..."}, public),
		example: [2]string{"e2e/check", "promise"},
	},
}

func TestImportsFollowTheRules(t *testing.T) {
	imports := readImports(t)
	for _, r := range rules {
		for _, violation := range r.violations(imports) {
			t.Errorf("the rule %q is broken: %s", r.name, violation)
		}
	}
}

func TestEveryRuleCatchesItsExample(t *testing.T) {
	imports := readImports(t)
	for _, r := range rules {
		importer, imported := r.example[0], r.example[1]
		changed := maps.Clone(imports)
		changed[importer] = append(slices.Clone(imports[importer]), imported)
		if len(r.violations(changed)) == 0 {
			t.Errorf("the rule %q lets %s import %s", r.name, importer, imported)
		}
	}
}

// TestTheRulesKeepUpWithTheLayout fails when a package is moved or added in a way that would exempt it from the rules.
func TestTheRulesKeepUpWithTheLayout(t *testing.T) {
	packages := slices.Sorted(maps.Keys(readImports(t)))
	for _, r := range rules {
		for _, pattern := range slices.Concat(r.packages, r.except) {
			if !slices.ContainsFunc(packages, set{pattern}.contains) {
				t.Errorf("the rule %q names %s, which does not exist", r.name, pattern)
			}
		}
	}
	groups := slices.Concat(roles, record, core, platform, ops, recovery, outsider, rollup, testTools)
	for _, name := range packages {
		if strings.HasPrefix(name, "internal/") && !groups.contains(name) {
			t.Errorf("%s belongs to no group; move it, or add a group with its rules", name)
		}
	}
}

func (s set) contains(name string) bool {
	return slices.ContainsFunc(s, func(pattern string) bool {
		root, isTree := strings.CutSuffix(pattern, "/...")
		return name == root || (isTree && strings.HasPrefix(name, root+"/"))
	})
}

// violations returns the shortest chain of imports from each of the rule's packages to each forbidden package.
func (r rule) violations(imports map[string][]string) (chains []string) {
	for _, start := range slices.Sorted(maps.Keys(imports)) {
		if !r.packages.contains(start) {
			continue
		}
		chainTo := map[string]string{start: start}
		for queue := []string{start}; len(queue) > 0; queue = queue[1:] {
			importer := queue[0]
			for _, imported := range imports[importer] {
				if _, seen := chainTo[imported]; seen {
					continue
				}
				chainTo[imported] = fmt.Sprintf("%s -> %s", chainTo[importer], imported)
				if r.forbidden.contains(imported) && !r.except.contains(imported) {
					chains = append(chains, chainTo[imported])
				} else if !r.isDirect {
					queue = append(queue, imported)
				}
			}
		}
	}
	return chains
}

// readImports returns the direct imports of each of Keelhaul's packages. It parses the files instead of running
// go list, so that it sees the files of every platform, and so that go test never reuses a result after an edit.
func readImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	module := os.DirFS("..")
	visit := func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.Name() == "node_modules" || entry.Name() == "testdata" {
			return fs.SkipDir
		}
		if path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join("..", name), nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		imports[path.Dir(name)] = append(imports[path.Dir(name)], importsOf(file)...)
		return nil
	}
	for _, root := range []string{"client", "e2e", "internal", "promise"} {
		if err := fs.WalkDir(module, root, visit); err != nil {
			t.Fatal(err)
		}
	}
	return imports
}

func importsOf(file *ast.File) (imports []string) {
	for _, spec := range file.Imports {
		name, _ := strconv.Unquote(spec.Path.Value) // The parser has checked the literal.
		imports = append(imports, strings.TrimPrefix(name, modulePrefix))
	}
	for node := range ast.Preorder(file) {
		selector, isSelector := node.(*ast.SelectorExpr)
		if !isSelector {
			continue
		}
		owner, isName := selector.X.(*ast.Ident)
		switch {
		case !isName:
		case owner.Name == "time" && slices.Contains(clockFunctions, selector.Sel.Name):
			imports = append(imports, clock)
		case slices.Contains(bookHandles, owner.Name+"."+selector.Sel.Name):
			imports = append(imports, wholeBook)
		}
	}
	return imports
}
