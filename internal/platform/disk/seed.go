package disk

import (
	"encoding/binary"
	"hash/crc32"
)

// seedStep is the difference between the seeds of consecutive records. A record's seed is the initial value of its
// checksum; see segment.checksum.
const seedStep = 2

// A seedFinder tells with which seed a record's checksum would be right, for a record anywhere in its bytes.
//
// A CRC's state is a polynomial over GF(2), modulo the CRC's own, with x^0 in the highest bit. Reading n bytes
// multiplies the state by x^(8n), and adds a term that depends only on the bytes. So two states that read the same bytes
// end with a difference that, divided by x^(8n), is the difference with which they began.
type seedFinder struct {
	bytes []byte
	sums  []uint32 // sums[i] is the checksum of bytes[:i]. It grows as needed.
}

// ofRecordAt returns the seed of the record whose header is at that offset. The record must lie within the bytes.
func (f *seedFinder) ofRecordAt(offset int64) uint32 {
	length, sum := binary.LittleEndian.Uint32(f.bytes[offset:]), binary.LittleEndian.Uint32(f.bytes[offset+4:])
	start := offset + headerBytes
	return f.sumBefore(start) ^ rewind(sum^f.sumBefore(start+int64(length)), length)
}

func (f *seedFinder) sumBefore(offset int64) uint32 {
	if f.sums == nil {
		f.sums = []uint32{0}
	}
	for i := len(f.sums) - 1; int64(i) < offset; i++ {
		f.sums = append(f.sums, updateByte(f.sums[i], f.bytes[i]))
	}
	return f.sums[offset]
}

// updateByte is crc32.Update for one byte, without the cost of a call.
func updateByte(sum uint32, b byte) uint32 { return ^(castagnoli[byte(^sum)^b] ^ ^sum>>8) }

// rewind divides a polynomial by x^(8 * bytes).
func rewind(p, bytes uint32) uint32 {
	const inverseOfX = crc32.Castagnoli<<1&0xffffffff | 1
	factor := uint32(inverseOfX)
	for bits := 8 * bytes; bits > 0; bits /= 2 {
		if bits%2 == 1 {
			p = multiply(p, factor)
		}
		factor = multiply(factor, factor)
	}
	return p
}

// multiply returns the product of two polynomials.
func multiply(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b * (a >> 31)
		b = b>>1 ^ crc32.Castagnoli*(b&1) // This multiplies b by x.
	}
	return product
}
