package execution

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// Reads at "pending" run go-ethereum's own methods, so that their parameters, limits and errors are those of any other block.
// The library takes that state from its miner, and keeps the methods in an internal package. So each read makes a copy of
// the library's service, and sets the copy's one backend by reflection.

// pendingMethods are the methods that can read the state at "pending".
var pendingMethods = []string{
	"Call", "EstimateGas", "CreateAccessList", "GetBalance", "GetTransactionCount", "GetCode", "GetStorageAt", "SimulateV1",
}

// backendField is the name of the backend in the library's services.
const backendField = "b"

// Reads is the JSON-RPC service of the reads at "pending", and of those of stored blocks.
type Reads struct {
	engine  *Engine
	backend *eth.EthAPIBackend
	// methods has pendingMethods, and storedMethods those of its name, by their names in JSON-RPC.
	methods, storedMethods map[string]stockMethod
	gasCap                 uint64 // for one call
	marks                  *markCache
}

type stockMethod struct {
	service reflect.Value // a struct
	reflect.Method
}

// NewReads returns the service. It fails if the library's services have changed their form.
func NewReads(e *Engine, library *eth.Ethereum) (*Reads, error) {
	r := &Reads{engine: e, backend: library.APIBackend, gasCap: library.APIBackend.RPCGasCap(), marks: newMarkCache()}
	var errs [2]error
	r.methods, errs[0] = findMethods(library, pendingMethods)
	r.storedMethods, errs[1] = findMethods(library, storedMethods)
	return r, errors.Join(errs[:]...)
}

func findMethods(library *eth.Ethereum, names []string) (map[string]stockMethod, error) {
	methods := map[string]stockMethod{}
	for _, name := range names {
		inRPC := "eth_" + strings.ToLower(name[:1]) + name[1:]
		for _, api := range library.APIs() {
			service := reflect.ValueOf(api.Service)
			method, hasMethod := service.Type().MethodByName(name)
			field, hasField := service.Type().Elem().FieldByName(backendField)
			if api.Namespace == "eth" && hasMethod && hasField && reflect.TypeFor[pendingBackend]().AssignableTo(field.Type) {
				methods[inRPC] = stockMethod{service.Elem(), method}
			}
		}
		if _, found := methods[inRPC]; !found {
			return nil, fmt.Errorf("this version of go-ethereum has no %s whose backend can be replaced", inRPC)
		}
	}
	return methods, nil
}

// AtPending calls a method on the state after all legs that have run, whichever block its parameters name.
func (r *Reads) AtPending(ctx context.Context, name string, params []json.RawMessage, open *engineapi.FirstOpen) (any, error) {
	method, found := r.methods[name]
	if !found {
		return nil, fmt.Errorf("%s cannot read the pending state", name)
	}
	pending, err := r.engine.viewOfNextLeg(open)
	if err != nil {
		return nil, notReadyError{err}
	}
	return method.callWith(ctx, pendingBackend{r.backend, pending}, params)
}

// callWith calls the method on a copy of its service that has another backend.
func (m stockMethod) callWith(ctx context.Context, backend any, params []json.RawMessage) (any, error) {
	service := reflect.New(m.service.Type())
	service.Elem().Set(m.service)
	field := service.Elem().FieldByName(backendField)
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(backend))

	args, err := m.decode([]reflect.Value{service, reflect.ValueOf(ctx)}, params)
	if err != nil {
		return nil, invalidParamsError{err}
	}
	return m.call(args)
}

func (m stockMethod) call(args []reflect.Value) (any, error) {
	results := m.Func.Call(args)
	err, _ := results[1].Interface().(error)
	return results[0].Interface(), err
}

// decode appends the arguments that params stand for. As in the library's server, only a pointer may be missing or null.
func (m stockMethod) decode(args []reflect.Value, params []json.RawMessage) ([]reflect.Value, error) {
	first := len(args)
	if most := m.Type.NumIn() - first; len(params) > most {
		return nil, fmt.Errorf("too many arguments, want at most %d", most)
	}
	for i := range m.Type.NumIn() - first {
		arg := reflect.New(m.Type.In(first + i))
		if i < len(params) && string(params[i]) != "null" {
			if err := json.Unmarshal(params[i], arg.Interface()); err != nil {
				return nil, fmt.Errorf("invalid argument %d: %w", i, err)
			}
		} else if arg.Elem().Kind() != reflect.Pointer {
			return nil, fmt.Errorf("missing value for required argument %d", i)
		}
		args = append(args, arg.Elem())
	}
	return args, nil
}

// A pendingBackend is the library's backend, but has only one state.
type pendingBackend struct {
	*eth.EthAPIBackend
	view *view
}

func (b pendingBackend) StateAndHeaderByNumberOrHash(context.Context, rpc.BlockNumberOrHash) (*state.StateDB, *types.Header, error) {
	s, err := b.view.newState(b.view)
	return s, b.view.header(), err
}

func (b pendingBackend) HeaderByNumber(_ context.Context, number rpc.BlockNumber) (*types.Header, error) {
	if number < 0 {
		return nil, errors.New("a read at pending names no other tag")
	}
	return b.view.headerAt(uint64(number))
}

// GetEVM gives a context to eth_createAccessList, which brings none. The library would look for the hashes of blocks in the stored
// chain, which lacks the open ones.
func (b pendingBackend) GetEVM(ctx context.Context, s *state.StateDB, header *types.Header, config *vm.Config, block *vm.BlockContext) *vm.EVM {
	if block == nil {
		block = new(core.NewEVMBlockContext(header, viewChain{b.view.chain, b.view}, nil))
	}
	return b.EthAPIBackend.GetEVM(ctx, s, header, config, block)
}

// A viewChain is the stored chain with the open blocks of a view.
type viewChain struct {
	*core.BlockChain
	view *view
}

func (c viewChain) GetHeader(_ common.Hash, number uint64) *types.Header {
	header, _ := c.view.headerAt(number) // The library takes no error here.
	return header
}

type notReadyError struct{ error }

func (notReadyError) ErrorCode() int { return engineapi.CodeNotReady }

type invalidParamsError struct{ error }

func (invalidParamsError) ErrorCode() int { return -32602 }
