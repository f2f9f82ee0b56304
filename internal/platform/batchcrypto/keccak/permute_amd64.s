//go:build !purego

#include "textflag.h"

// Keccak-f[1600], as in FIPS 202, on eight states. Word (x, y) of all eight is in register Z(x + 5y).

#define XOR3(a, b, to) VPTERNLOGQ $0x96, a, b, to // to ^= a ^ b
#define MIX(next, after, to) VPTERNLOGQ $0xD2, after, next, to // to ^= ^next & after

#define PARITY(a, b, c, d, e, to) VMOVDQA64 a, to; XOR3(b, c, to); XOR3(d, e, to)

#define THETA(a, b, c, d, e, left, right) \
	VPROLQ $1, right, Z30; \
	XOR3(left, Z30, a); XOR3(left, Z30, b); XOR3(left, Z30, c); XOR3(left, Z30, d); XOR3(left, Z30, e)

#define CHI(a, b, c, d, e) \
	VMOVDQA64 a, Z25; VMOVDQA64 b, Z26; \
	MIX(b, c, a); MIX(c, d, b); MIX(d, e, c); MIX(e, Z25, d); MIX(Z25, Z26, e)

// LOAD gives zero in the lanes that K1 leaves out.
#define LOAD(y, a, b, c, d, e) \
	VMOVDQU64.Z (320*y)(DI), K1, a; VMOVDQU64.Z (320*y+64)(DI), K1, b; VMOVDQU64.Z (320*y+128)(DI), K1, c; \
	VMOVDQU64.Z (320*y+192)(DI), K1, d; VMOVDQU64.Z (320*y+256)(DI), K1, e

// WORD mixes a word of the block at AX into the lane in K1.
#define WORD(i, to) VPXORQ.BCST (8*i)(AX), to, K1, to

#define STORE(y, a, b, c, d, e) \
	VMOVDQU64 a, (320*y)(DI); VMOVDQU64 b, (320*y+64)(DI); VMOVDQU64 c, (320*y+128)(DI); \
	VMOVDQU64 d, (320*y+192)(DI); VMOVDQU64 e, (320*y+256)(DI)

// func absorbAVX512(s *state, blocks *[lanes]*[rate]byte, continuing uint8)
TEXT ·absorbAVX512(SB), NOSPLIT, $0-17
	MOVQ s+0(FP), DI
	MOVQ blocks+8(FP), SI
	MOVBLZX continuing+16(FP), AX
	KMOVW AX, K1
	LOAD(0, Z0, Z1, Z2, Z3, Z4)
	LOAD(1, Z5, Z6, Z7, Z8, Z9)
	LOAD(2, Z10, Z11, Z12, Z13, Z14)
	LOAD(3, Z15, Z16, Z17, Z18, Z19)
	LOAD(4, Z20, Z21, Z22, Z23, Z24)
	MOVL $1, CX // the lane's bit

lane:
	MOVQ  (SI), AX
	TESTQ AX, AX
	JZ    next
	KMOVW CX, K1
	WORD(0, Z0); WORD(1, Z1); WORD(2, Z2); WORD(3, Z3); WORD(4, Z4); WORD(5, Z5); WORD(6, Z6); WORD(7, Z7); WORD(8, Z8)
	WORD(9, Z9); WORD(10, Z10); WORD(11, Z11); WORD(12, Z12); WORD(13, Z13); WORD(14, Z14); WORD(15, Z15); WORD(16, Z16)

next:
	ADDQ $8, SI
	SHLB $1, CX
	JNZ  lane

	LEAQ ·roundConstants(SB), SI
	XORQ CX, CX

round:
	PARITY(Z0, Z5, Z10, Z15, Z20, Z25)
	PARITY(Z1, Z6, Z11, Z16, Z21, Z26)
	PARITY(Z2, Z7, Z12, Z17, Z22, Z27)
	PARITY(Z3, Z8, Z13, Z18, Z23, Z28)
	PARITY(Z4, Z9, Z14, Z19, Z24, Z29)
	THETA(Z0, Z5, Z10, Z15, Z20, Z29, Z26)
	THETA(Z1, Z6, Z11, Z16, Z21, Z25, Z27)
	THETA(Z2, Z7, Z12, Z17, Z22, Z26, Z28)
	THETA(Z3, Z8, Z13, Z18, Z23, Z27, Z29)
	THETA(Z4, Z9, Z14, Z19, Z24, Z28, Z25)

	// ρ and π: all words but the first lie on one cycle, and each is rotated into the place just vacated.
	VMOVDQA64 Z1, Z25
	VPROLQ $44, Z6, Z1; VPROLQ $20, Z9, Z6; VPROLQ $61, Z22, Z9; VPROLQ $39, Z14, Z22
	VPROLQ $18, Z20, Z14; VPROLQ $62, Z2, Z20; VPROLQ $43, Z12, Z2; VPROLQ $25, Z13, Z12
	VPROLQ $8, Z19, Z13; VPROLQ $56, Z23, Z19; VPROLQ $41, Z15, Z23; VPROLQ $27, Z4, Z15
	VPROLQ $14, Z24, Z4; VPROLQ $2, Z21, Z24; VPROLQ $55, Z8, Z21; VPROLQ $45, Z16, Z8
	VPROLQ $36, Z5, Z16; VPROLQ $28, Z3, Z5; VPROLQ $21, Z18, Z3; VPROLQ $15, Z17, Z18
	VPROLQ $10, Z11, Z17; VPROLQ $6, Z7, Z11; VPROLQ $3, Z10, Z7; VPROLQ $1, Z25, Z10

	CHI(Z0, Z1, Z2, Z3, Z4)
	CHI(Z5, Z6, Z7, Z8, Z9)
	CHI(Z10, Z11, Z12, Z13, Z14)
	CHI(Z15, Z16, Z17, Z18, Z19)
	CHI(Z20, Z21, Z22, Z23, Z24)
	VPXORQ.BCST (SI)(CX*8), Z0, Z0

	INCQ CX
	CMPQ CX, $24
	JB   round

	STORE(0, Z0, Z1, Z2, Z3, Z4)
	STORE(1, Z5, Z6, Z7, Z8, Z9)
	STORE(2, Z10, Z11, Z12, Z13, Z14)
	STORE(3, Z15, Z16, Z17, Z18, Z19)
	STORE(4, Z20, Z21, Z22, Z23, Z24)
	VZEROUPPER
	RET
