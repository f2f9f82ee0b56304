// Package epochs keeps the sequencers' histories apart. It follows the eras and overrides that settlement holds for
// them, and knows which log a data directory has.
package epochs
