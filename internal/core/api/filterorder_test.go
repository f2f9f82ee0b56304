package api

import (
	"strconv"
	"testing"
)

func TestTheFiltersInUseAreListedFirst(t *testing.T) {
	var table FilterTable
	for i := range filtersPerGeneration + 100 {
		table.Merge(strconv.Itoa(i), new(Filter))
	}
	table.Merge("7", nil)
	table.Replace("3", Filter{Version: 1})
	if all := table.All(); len(all) != filtersPerGeneration+100 || all[0].ID != "3" || all[0].Version != 1 || all[1].ID != "7" {
		t.Errorf("the %d filters begin with %v", len(all), all[:2])
	}
}
