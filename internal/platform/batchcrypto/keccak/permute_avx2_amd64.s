//go:build !purego

#include "textflag.h"

// Keccak-f[1600] on four states. Sixteen registers cannot hold them, so a round reads them at SI and writes them at DI,
// and the next goes back. Word (x, y) of all four is at 64(x + 5y).

#define AT(i, base) (64*(i))(base)

#define ROTATE(n, from, to) VPSRLQ $(64-n), from, Y15; VPSLLQ $n, from, to; VPOR Y15, to, to

#define PARITY(x, to) \
	VMOVDQU AT(x, SI), to; VPXOR AT(x+5, SI), to, to; VPXOR AT(x+10, SI), to, to; \
	VPXOR AT(x+15, SI), to, to; VPXOR AT(x+20, SI), to, to

// THETA finds what θ adds to a column, from the parities of its neighbours.
#define THETA(left, right, to) ROTATE(1, right, to); VPXOR left, to, to

// TAKE applies θ and ρ to word i.
#define TAKE(i, theta, n, to) VPXOR AT(i, SI), theta, to; ROTATE(n, to, to)

#define MIX(i, a, next, after) VPANDN after, next, Y15; VPXOR a, Y15, Y15; VMOVDQU Y15, AT(i, DI)

// CHI writes row y from Y0 to Y4.
#define CHI(y) MIX(5*y, Y0, Y1, Y2); MIX(5*y+1, Y1, Y2, Y3); MIX(5*y+2, Y2, Y3, Y4); MIX(5*y+3, Y3, Y4, Y0); MIX(5*y+4, Y4, Y0, Y1)

// KEEP masks word i of the states with Y15. UPDATE also XORs a register into it.
#define KEEP(i) VPAND AT(i, DI), Y15, Y14; VMOVDQU Y14, AT(i, DI)
#define UPDATE(i, words) VPAND AT(i, DI), Y15, Y14; VPXOR words, Y14, Y14; VMOVDQU Y14, AT(i, DI)

// LOAD puts words i and i + 1 of the first and third block into Y0, and those of the other two into Y1.
#define LOAD(i) \
	VMOVDQU (8*(i))(AX), X0; VINSERTI128 $1, (8*(i))(CX), Y0, Y0; \
	VMOVDQU (8*(i))(BX), X1; VINSERTI128 $1, (8*(i))(DX), Y1, Y1

#define TWO(i) LOAD(i); VPUNPCKLQDQ Y1, Y0, Y2; UPDATE(i, Y2); VPUNPCKHQDQ Y1, Y0, Y2; UPDATE(i+1, Y2)

// func mixInAVX2(s *state, blocks *[lanes]*[rate]byte, kept *[lanes / 2]uint64)
TEXT ·mixInAVX2(SB), NOSPLIT, $0-24
	MOVQ    s+0(FP), DI
	MOVQ    kept+16(FP), SI
	VMOVDQU (SI), Y15
	MOVQ    blocks+8(FP), SI
	MOVQ    (SI), AX
	MOVQ    8(SI), BX
	MOVQ    16(SI), CX
	MOVQ    24(SI), DX

	TWO(0); TWO(2); TWO(4); TWO(6); TWO(8); TWO(10); TWO(12); TWO(14)
	LOAD(15); VPUNPCKHQDQ Y1, Y0, Y2; UPDATE(16, Y2)
	KEEP(17); KEEP(18); KEEP(19); KEEP(20); KEEP(21); KEEP(22); KEEP(23); KEEP(24)
	VZEROUPPER
	RET

// func permuteAVX2(s *state)
TEXT ·permuteAVX2(SB), 0, $1600-8
	MOVQ s+0(FP), SI
	LEAQ 31(SP), DI
	ANDQ $-32, DI
	LEAQ ·roundConstants(SB), BX
	XORQ CX, CX

round:
	PARITY(0, Y0); PARITY(1, Y1); PARITY(2, Y2); PARITY(3, Y3); PARITY(4, Y4)
	THETA(Y4, Y1, Y5); THETA(Y0, Y2, Y6); THETA(Y1, Y3, Y7); THETA(Y2, Y4, Y8); THETA(Y3, Y0, Y9)

	// π chooses the five words of each row.
	TAKE(0, Y5, 0, Y0); TAKE(6, Y6, 44, Y1); TAKE(12, Y7, 43, Y2); TAKE(18, Y8, 21, Y3); TAKE(24, Y9, 14, Y4); CHI(0)
	TAKE(3, Y8, 28, Y0); TAKE(9, Y9, 20, Y1); TAKE(10, Y5, 3, Y2); TAKE(16, Y6, 45, Y3); TAKE(22, Y7, 61, Y4); CHI(1)
	TAKE(1, Y6, 1, Y0); TAKE(7, Y7, 6, Y1); TAKE(13, Y8, 25, Y2); TAKE(19, Y9, 8, Y3); TAKE(20, Y5, 18, Y4); CHI(2)
	TAKE(4, Y9, 27, Y0); TAKE(5, Y5, 36, Y1); TAKE(11, Y6, 10, Y2); TAKE(17, Y7, 15, Y3); TAKE(23, Y8, 56, Y4); CHI(3)
	TAKE(2, Y7, 62, Y0); TAKE(8, Y8, 55, Y1); TAKE(14, Y9, 39, Y2); TAKE(15, Y5, 41, Y3); TAKE(21, Y6, 2, Y4); CHI(4)

	VPBROADCASTQ (BX)(CX*8), Y0
	VPXOR        (DI), Y0, Y0
	VMOVDQU      Y0, (DI)

	XCHGQ SI, DI // The number of rounds is even, so the last one writes to s.
	INCQ  CX
	CMPQ  CX, $24
	JB    round

	VZEROUPPER
	RET
