package config

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

// InheritanceFile is the file of a successor's configuration that holds what it inherits; see record.Inheritance.
const InheritanceFile = "inheritance.bin"

// LoadInheritance reads and checks a successor's inheritance, without which its record cannot be judged. It does
// nothing for a network that is no successor.
func (n *Network) LoadInheritance() error {
	if n.Genesis.Succession == nil {
		return nil
	}
	content, err := os.ReadFile(filepath.Join(n.Dir, InheritanceFile))
	if err == nil {
		err = n.Genesis.Succession.SetInheritance(content)
	}
	if err != nil {
		return fmt.Errorf("%s: %w; copy it from another host, or get /inheritance from a member or an oracle",
			InheritanceFile, err)
	}
	return nil
}

// ServeInheritance lets anyone fetch what LoadInheritance has read, as an outsider's oracle must.
func (n *Network) ServeInheritance(mux *http.ServeMux) {
	if succession := n.Genesis.Succession; succession != nil {
		mux.HandleFunc("GET /inheritance", func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, InheritanceFile, time.Time{}, bytes.NewReader(succession.Inheritance()))
		})
	}
}
