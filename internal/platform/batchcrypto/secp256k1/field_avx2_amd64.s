//go:build !purego

#include "textflag.h"

// These are the hand-written routines for processors with only AVX2 and FMA. Elements are as in field_amd64.s, but a
// register holds one limb of only four numbers, so lanes 4 to 7 are neither read nor written.

#define FOUR(at, n) \
	DATA fours<>+(at)(SB)/8, $n; DATA fours<>+(at+8)(SB)/8, $n; DATA fours<>+(at+16)(SB)/8, $n; DATA fours<>+(at+24)(SB)/8, $n

FOUR(0, 0xFFFFFFFFFFFFF)
FOUR(32, 0xFFFFFFFFFFFF)
FOUR(64, 977)
FOUR(96, 0x1FFFFDFFFFF85E)
FOUR(128, 0x1FFFFFFFFFFFFE)
FOUR(160, 0x1FFFFFFFFFFFE)
GLOBL fours<>(SB), RODATA|NOPTR, $192

#define MASK52 fours<>+0(SB)
#define MASK48 fours<>+32(SB)
#define N977 fours<>+64(SB) // 2^256 mod p is 2^32 + 977
#define TWOP0 fours<>+96(SB) // twice limb 0 of p
#define TWOP1 fours<>+128(SB) // twice limbs 1, 2 and 3
#define TWOP4 fours<>+160(SB) // twice limb 4

#define H Y14 // H and L are scratch
#define L Y15

// TIMES multiplies c by a small factor: its low 32 bits by VPMULUDQ, and its high ones in place, by the factor
// shifted up by 32. That is exact while the product is below 2^64.
#define TIMES(factor, shifted, c) VPMULUDQ factor, c, L; VPMULLD shifted, c, c; VPADDQ L, c, c

// LIMB sets c to m*x + n*(2p - y) in one limb. A limb of 2p is above that of any element and below 2^53, so with
// m and n at most 64 nothing is negative, and c is below 2^58 + 2^59.
#define LIMB(at, twop, c) \
	VMOVDQU twop, H; VPSUBQ (at)(DX), H, H; TIMES(Y12, Y13, H); \
	VMOVDQU (at)(SI), c; TIMES(Y10, Y11, c); VPADDQ H, c, c

// CARRY moves what from holds above 52 bits to the next limb, and stores the rest as limb k.
#define CARRY(k, from, to) VPSRLQ $52, from, L; VPADDQ L, to, to; VPAND MASK52, from, from; VMOVDQU from, (64*k)(DI)

// func subtractAVX2(z *element, m uint64, x *element, n uint64, y *element)
// It writes z only at the end, so z may be x or y.
TEXT ·subtractAVX2(SB), NOSPLIT, $0-40
	MOVQ z+0(FP), DI
	MOVQ x+16(FP), SI
	MOVQ y+32(FP), DX
	VPBROADCASTQ m+8(FP), Y10
	VPBROADCASTQ n+24(FP), Y12
	VPSLLQ $32, Y10, Y11
	VPSLLQ $32, Y12, Y13
	LIMB(0, TWOP0, Y0); LIMB(64, TWOP1, Y1); LIMB(128, TWOP1, Y2); LIMB(192, TWOP1, Y3); LIMB(256, TWOP4, Y4)

	// The bits of limb 4 from 48 up, a number below 2^12, have the weight 2^256. That weight is 2^32 + 977 modulo p, so
	// they are multiplied by 2^32 + 977 and added to limb 0.
	VPSRLQ $48, Y4, H; VPAND MASK48, Y4, Y4
	VPMULUDQ N977, H, L; VPSLLQ $32, H, H; VPADDQ H, Y0, Y0; VPADDQ L, Y0, Y0

	// Limbs 0 to 3 are below 2^60 - 2^8, so carries are below 2^8, and limb 4 ends below 2^48 + 2^8.
	CARRY(0, Y0, Y1); CARRY(1, Y1, Y2); CARRY(2, Y2, Y3); CARRY(3, Y3, Y4)
	VMOVDQU Y4, 256(DI)
	VZEROUPPER
	RET

// GATHER stores as limb k the four words at R8 to R11, and moves those on by BX.
#define GATHER(k) \
	VPBROADCASTQ (R8), Y0; VPBROADCASTQ (R9), Y1; VPBROADCASTQ (R10), Y2; VPBROADCASTQ (R11), Y3; \
	VPBLENDD $0x0C, Y1, Y0, Y0; VPBLENDD $0xC0, Y3, Y2, Y2; VPBLENDD $0xF0, Y2, Y0, Y0; VMOVDQU Y0, (64*k)(DI); \
	ADDQ BX, R8; ADDQ BX, R9; ADDQ BX, R10; ADDQ BX, R11

// func gatherAVX2(z *element, from *[Lanes]*uint64, stride uintptr)
TEXT ·gatherAVX2(SB), NOSPLIT, $0-24
	MOVQ z+0(FP), DI
	MOVQ from+8(FP), SI
	MOVQ stride+16(FP), BX
	MOVQ 0(SI), R8; MOVQ 8(SI), R9; MOVQ 16(SI), R10; MOVQ 24(SI), R11
	GATHER(0); GATHER(1); GATHER(2); GATHER(3); GATHER(4)
	VZEROUPPER
	RET
