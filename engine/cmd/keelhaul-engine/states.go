package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/log"
	"github.com/ethereum/go-ethereum/triedb"

	"github.com/keelhaul/keelhaul/engine/statecopy"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// A stateServer serves engineapi.StateSocket.
type stateServer struct {
	*library
	genesis   *statecopy.Genesis
	tries     *triedb.Database
	importing sync.Mutex
	restored  chan struct{} // is closed once restoredDir is whole
}

func (s *stateServer) serve() (stop func() error, err error) {
	socket, err := openSocket(engineapi.StateSocket)
	if err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{hash}", s.export)
	routes.HandleFunc("PUT /", s.restore)
	routes.HandleFunc("DELETE /aside", s.dropAside)
	server := &http.Server{Handler: routes}
	go server.Serve(socket)
	return server.Close, nil
}

func (s *stateServer) export(w http.ResponseWriter, r *http.Request) {
	db, hash := s.eth.ChainDb(), common.HexToHash(r.PathValue("hash"))
	err := db.SyncKeyValue() // So no power cut leaves the engine behind its own copy, to which it would lose its older blocks.
	if s.eth.BlockChain().GetHeaderByHash(hash) == nil {
		err = exportAside(r.Context(), hash, w)
	} else if err == nil {
		err = statecopy.Export(r.Context(), db, s.tries, hash, w)
	}
	if err != nil {
		if r.Context().Err() == nil {
			log.Error("Cannot copy the state", "err", err)
		}
		panic(http.ErrAbortHandler) // The node sees that the answer is not whole.
	}
}

// exportAside copies a state from a database that has been set aside. If that one has sealed a false block, no other has the state.
// A read of it may fail or lie, which the import of the copy notices.
func exportAside(ctx context.Context, hash common.Hash, to io.Writer) error {
	const cacheMiB, handles = 16, 64
	for _, dir := range listAside() {
		store, err := pebble.New(dir, cacheMiB, handles, "", true)
		if err != nil {
			continue
		}
		defer store.Close()
		db := rawdb.NewDatabase(store)
		if _, isKnown := rawdb.ReadHeaderNumber(db, hash); isKnown {
			return statecopy.Export(ctx, db, triedb.NewDatabase(db, triedb.HashDefaults), hash, to)
		}
	}
	return fmt.Errorf("the engine lacks the block %s", hash)
}

func (s *stateServer) restore(w http.ResponseWriter, r *http.Request) {
	s.importing.Lock() // After a success it stays held, until the process is replaced.
	if err := statecopy.Create(restoredDir, s.genesis, r.Body); err != nil {
		s.importing.Unlock()
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	w.WriteHeader(http.StatusNoContent)
	_ = http.NewResponseController(w).Flush() // A node that has left finds the new head anyway.
	close(s.restored)
}

// dropAside deletes the databases that have been set aside.
func (s *stateServer) dropAside(w http.ResponseWriter, _ *http.Request) {
	if err := discard(engineapi.AsideDir); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}
