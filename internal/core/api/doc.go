// Package api holds the JSON types that one role writes and another role or an operator's tool reads. The types live
// here so that the reader need not import the writer. Their JSON names are public, and must not change.
package api
