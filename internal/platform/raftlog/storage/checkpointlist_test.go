package storage

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// A dataMachine keeps the data of the checkpoint that it was restored from.
type dataMachine struct {
	data string
}

func (m *dataMachine) Restore(in *checkpoint.Reader) (func(), error) {
	m.data = string(in.Data)
	return func() {}, nil
}

func TestACheckpointCarriesTheListOnlyIfItHasChanged(t *testing.T) {
	save := func([]*checkpoint.Appender) ([]byte, []uint64, error) { return []byte("state"), nil, nil }
	list := &protocol.ReplicaList{Voters: []string{"a", "d"}}
	if data, _, _ := WithList(list, save)(nil); string(data) != "state" {
		t.Errorf("a list that has never changed is stored, as %q", data)
	}
	list.Since = protocol.Basis{Index: 7, Term: 2}
	data, _, _ := WithList(list, save)(nil)
	machine := new(dataMachine)
	_, restored, err := Restore(machine, &checkpoint.Reader{Data: data})
	if err != nil || machine.data != "state" || restored.Since != list.Since || !slices.Equal(restored.Voters, list.Voters) {
		t.Errorf("the checkpoint gives %q, %+v and %v", machine.data, restored, err)
	}
}
