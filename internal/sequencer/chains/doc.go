// Package chains is what a sequencer knows of the chains.
//
//   - A Monitor measures each chain's delay, and knows which legs its nodes hold.
//   - A WindowChooser turns that into block windows, which say what blocks new requests may get, and whether they get
//     any.
//   - An Importer fetches the chains' accounts after an override.
package chains
