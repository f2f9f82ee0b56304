package recordstore

import (
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/record"
)

// A block in which many promises broke is read again for each page of its verdicts, and for each beneficiary's statement. So the
// last few such blocks stay decoded. A full block of broken promises takes about 25 MB.
const (
	largeVerdictsBytes = 64 << 10
	keptLargeVerdicts  = 8
)

// BlockVerdicts returns what was decided at the end of a block, and the block's time. The caller must not change the verdicts.
func (s *Store) BlockVerdicts(number uint64) (verdicts *record.BlockVerdicts, timeMs uint64, err error) {
	s.mu.RLock()
	idx, err := s.index(number)
	if err != nil {
		s.mu.RUnlock()
		return nil, 0, err
	}
	hash, timeMs := idx.hash, idx.TimeMs
	s.mu.RUnlock()
	shared, err, _ := s.decoding.Do(string(hash[:]), func() (any, error) {
		if verdicts, isKept := s.largeVerdicts.Get(hash); isKept {
			return verdicts, nil
		}
		encoded, err := s.encodedVerdicts(number)
		verdicts := new(record.BlockVerdicts)
		if err == nil {
			err = rlp.DecodeBytes(encoded, verdicts)
		}
		if err == nil && len(encoded) >= largeVerdictsBytes {
			s.largeVerdicts.Add(hash, verdicts)
		}
		return verdicts, err
	})
	if err != nil {
		return nil, 0, err
	}
	return shared.(*record.BlockVerdicts), timeMs, nil
}

func (s *Store) encodedVerdicts(number uint64) ([]byte, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	idx, err := s.index(number)
	if err != nil {
		return nil, err
	}
	if isNewest := s.cached(number) != nil && s.cached(number+1) == nil; isNewest && s.newestVerdicts != nil {
		return s.newestVerdicts, nil
	}
	encoded := make([]byte, max(0, s.log.Len(number)-int(idx.start+idx.Size)))
	return encoded, s.readAt(number, encoded, idx.start+idx.Size)
}
