//go:build !purego

#include "textflag.h"

// The routines of field_amd64.s, on the same elements, for processors with only AVX2 and FMA. A register holds one limb
// of four numbers, so everything is done for lanes 0 to 3, at offset 0, and for lanes 4 to 7, at offset 32.
// Each routine ends in FINISH, and writes z only there, so z may be x or y.

#define FOUR(at, n) \
	DATA fours<>+(at)(SB)/8, $n; DATA fours<>+(at+8)(SB)/8, $n; DATA fours<>+(at+16)(SB)/8, $n; DATA fours<>+(at+24)(SB)/8, $n

FOUR(0, 0xFFFFFFFFFFFFF)
FOUR(32, 0xFFFFFFFFFFFF)
FOUR(64, 977)
FOUR(96, 0x1FFFFDFFFFF85E)
FOUR(128, 0x1FFFFFFFFFFFFE)
FOUR(160, 0x1FFFFFFFFFFFE)
FOUR(192, 0x4330000000000000)
FOUR(224, 0x4670000000000000)
FOUR(256, 0x466FFFFFFFFFFFFD)
FOUR(288, 0x41F000003D100000)
FOUR(320, 0x423000003D100000)
GLOBL fours<>(SB), RODATA|NOPTR, $352

#define MASK52 fours<>+0(SB)
#define MASK48 fours<>+32(SB)
#define N977 fours<>+64(SB) // 2^256 mod p is 2^32 + 977
#define TWOP0 fours<>+96(SB) // twice limb 0 of p
#define TWOP1 fours<>+128(SB) // twice limbs 1, 2 and 3
#define TWOP4 fours<>+160(SB) // twice limb 4

// These are doubles.
#define F52 fours<>+192(SB) // 2^52
#define F104 fours<>+224(SB) // 2^104
#define FSPLIT fours<>+256(SB) // 2^104 - 3*2^51
#define F256 fours<>+288(SB) // 2^256 mod p, below 2^33
#define F260 fours<>+320(SB) // 2^260 mod p, below 2^37

#define B Y12 // a factor
#define K Y13 // FSPLIT while multiplying, and the other factor while reducing
#define H Y14 // H and L are scratch
#define L Y15

// MULADD takes doubles a and b, whole numbers whose product is from 0 to (2^52 - 1)^2, and splits that product exactly
// into h*2^52 + l, with 0 <= h <= 2^52 - 2 and |l| <= 2^51 (Emmart, Zheng and Weems, 2018). Go always rounds to nearest.
//
//	H = a*b + 2^104 is rounded to a multiple of 2^52, the spacing of doubles there. That defines h: H = 2^104 + h*2^52.
//	H - FSPLIT = (2h + 3)*2^51 is exact, because 2h + 3 is below 2^53.
//	L = that - a*b = 3*2^51 - l is exact, because it is whole and from 2^52 to 2^53.
//
// Read as integers, H is h more than the bits of 2^104, and L is l less than the bits of 3*2^51. So the integer column
// hi gains h, and lo gains l, each with a constant that the column's start cancels: see starts.
#define MULADD(a, b, split, lo, hi) \
	VMOVUPD F104, H; VFMADD231PD a, b, H; VSUBPD split, H, L; VFNMADD231PD a, b, L; \
	VPADDQ H, hi, hi; VPSUBQ L, lo, lo

#define MUL(a, b, lo, hi) MULADD(a, b, K, lo, hi)

// FLOAT loads a limb as a double, given F52 in H. Under the exponent of 2^52, its bits are the double 2^52 + limb.
#define FLOAT(limb, to) VPOR limb, H, to; VSUBPD H, to, to

// Column k has weight 2^(52k). Between multiplying and reducing, the ten of a product wait in the frame, at BX.
#define COLUMN(k, half) (64*(k)+half)(BX)
#define START(k) ·columnStarts+(32*(k))(SB)
#define HALFSTART(k) ·halfStarts+(32*(k))(SB)

#define BEGIN LEAQ 31(SP), BX; ANDQ $-32, BX; VMOVUPD FSPLIT, K

#define LOAD(half) \
	VMOVUPD F52, H; \
	FLOAT((half)(SI), Y0); FLOAT((64+half)(SI), Y1); FLOAT((128+half)(SI), Y2); FLOAT((192+half)(SI), Y3); FLOAT((256+half)(SI), Y4)

// CARRY moves what from holds above 52 bits to the next column, and stores the rest as limb k. H is MASK52.
#define CARRY(k, half, from, to) VPSRLQ $52, from, L; VPADDQ L, to, to; VPAND H, from, from; VMOVDQU from, (64*k+half)(DI)

// FINISH stores columns 0 to 4, from Y0 to Y4 and from Y5 to Y9. The last is below 2^48 and the others below
// 2^60 - 2^8, so carries are below 2^8, and limb 4 below 2^48 + 2^8.
#define FINISH \
	VMOVDQU MASK52, H; \
	CARRY(0, 0, Y0, Y1); CARRY(0, 32, Y5, Y6); CARRY(1, 0, Y1, Y2); CARRY(1, 32, Y6, Y7); \
	CARRY(2, 0, Y2, Y3); CARRY(2, 32, Y7, Y8); CARRY(3, 0, Y3, Y4); CARRY(3, 32, Y8, Y9); \
	VMOVDQU Y4, 256(DI); VMOVDQU Y9, 288(DI); \
	VZEROUPPER

// FOLD adds 2^52 + the low 52 bits of c, times K, to lo and hi, and leaves in c its other bits.
#define FOLD(c, lo, hi) VPAND MASK52, c, B; VPOR F52, B, B; VPSRLQ $52, c, c; MULADD(B, K, FSPLIT, lo, hi)

// DOWN moves column k + 5, with the carry in c, to columns k and k + 1.
#define DOWN(k, half, c, lo, hi) VPADDQ COLUMN(k+5, half), c, c; VMOVDQA COLUMN(k+1, half), hi; FOLD(c, lo, hi)

// LAST does that for column 9, which has no carry to give. Its high part, below 2^38 and of weight 2^260, joins the
// bits of column 4 from 48 up, in c. That makes c less than 2^43, of weight 2^256.
#define LAST(half, c, c4) \
	VPADDQ COLUMN(9, half), c, B; VPOR F52, B, B; VMOVDQU START(10), c; MULADD(B, K, FSPLIT, c4, c); \
	VPSLLQ $4, c, c; VPSRLQ $48, c4, B; VPADDQ B, c, c; VPAND MASK48, c4, c4

#define TOP(c, c0, c1) VPOR F52, c, c; MULADD(c, K, FSPLIT, c0, c1)

// REDUCE stores a product. Columns 0 to 8 start between 2^55 and 2^55 + 2^53, and by the time that they are shifted or
// masked have had all their parts: at most six l, five h and a carry. So they are positive and below 2^57. Column 9
// starts from 0, and takes the top limbs' h and a carry, so it is below 2^46. What moves down is below 2^53, and its
// factor below 2^37, as MULADD needs. The halves take turns, so that the processor overlaps them.
#define REDUCE \
	VMOVUPD F260, K; VPXOR Y10, Y10, Y10; VPXOR Y11, Y11, Y11; VMOVDQA COLUMN(0, 0), Y0; VMOVDQA COLUMN(0, 32), Y5; \
	DOWN(0, 0, Y10, Y0, Y1); DOWN(0, 32, Y11, Y5, Y6); DOWN(1, 0, Y10, Y1, Y2); DOWN(1, 32, Y11, Y6, Y7); \
	DOWN(2, 0, Y10, Y2, Y3); DOWN(2, 32, Y11, Y7, Y8); DOWN(3, 0, Y10, Y3, Y4); DOWN(3, 32, Y11, Y8, Y9); \
	LAST(0, Y10, Y4); LAST(32, Y11, Y9); \
	VMOVUPD F256, K; TOP(Y10, Y0, Y1); TOP(Y11, Y5, Y6); \
	FINISH

// ROW adds Y0 to Y4, times limb k of the element at DX, to columns k to k + 5. It starts the last and ends the first.
#define ROW(k, half, c0, c1, c2, c3, c4, c5) \
	VMOVUPD F52, H; FLOAT((64*k+half)(DX), B); VMOVDQU START(k+5), c5; \
	MUL(B, Y0, c0, c1); MUL(B, Y1, c1, c2); MUL(B, Y2, c2, c3); MUL(B, Y3, c3, c4); MUL(B, Y4, c4, c5); \
	VMOVDQA c0, COLUMN(k, half)

#define PRODUCT(half) \
	LOAD(half); \
	VMOVDQU START(0), Y5; VMOVDQU START(1), Y6; VMOVDQU START(2), Y7; VMOVDQU START(3), Y8; VMOVDQU START(4), Y9; \
	ROW(0, half, Y5, Y6, Y7, Y8, Y9, Y10); \
	ROW(1, half, Y6, Y7, Y8, Y9, Y10, Y5); \
	ROW(2, half, Y7, Y8, Y9, Y10, Y5, Y6); \
	ROW(3, half, Y8, Y9, Y10, Y5, Y6, Y7); \
	ROW(4, half, Y9, Y10, Y5, Y6, Y7, Y8); \
	VMOVDQA Y10, COLUMN(5, half); VMOVDQA Y5, COLUMN(6, half); VMOVDQA Y6, COLUMN(7, half); \
	VMOVDQA Y7, COLUMN(8, half); VMOVDQA Y8, COLUMN(9, half)

// func mulAVX2(z, x, y *element)
TEXT ·mulAVX2(SB), NOSPLIT, $672-24
	MOVQ z+0(FP), DI
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DX
	BEGIN
	PRODUCT(0)
	PRODUCT(32)
	REDUCE
	RET

#define TWICE(r) VPADDQ r, r, r

// DIAGONAL adds the square of limb k to columns 2k and 2k + 1, which ends them.
#define DIAGONAL(k, half, a, lo, hi) MUL(a, a, lo, hi); VMOVDQA lo, COLUMN(2*k, half); VMOVDQA hi, COLUMN(2*k+1, half)

// SQUARE comes to the same columns as PRODUCT. Columns 1 to 8, in Y5 to Y12, take half their start and each product
// of two different limbs, and are doubled. Columns 0 and 9 borrow Y1 once it has served.
#define SQUARE(half) \
	LOAD(half); \
	VMOVDQU HALFSTART(1), Y5; VMOVDQU HALFSTART(2), Y6; VMOVDQU HALFSTART(3), Y7; VMOVDQU HALFSTART(4), Y8; \
	VMOVDQU HALFSTART(5), Y9; VMOVDQU HALFSTART(6), Y10; VMOVDQU HALFSTART(7), Y11; VMOVDQU HALFSTART(8), Y12; \
	MUL(Y0, Y1, Y5, Y6); MUL(Y0, Y2, Y6, Y7); MUL(Y1, Y2, Y7, Y8); MUL(Y0, Y3, Y7, Y8); MUL(Y1, Y3, Y8, Y9); \
	MUL(Y2, Y3, Y9, Y10); MUL(Y0, Y4, Y8, Y9); MUL(Y1, Y4, Y9, Y10); MUL(Y2, Y4, Y10, Y11); MUL(Y3, Y4, Y11, Y12); \
	TWICE(Y5); TWICE(Y6); TWICE(Y7); TWICE(Y8); TWICE(Y9); TWICE(Y10); TWICE(Y11); TWICE(Y12); \
	DIAGONAL(1, half, Y1, Y6, Y7); DIAGONAL(2, half, Y2, Y8, Y9); DIAGONAL(3, half, Y3, Y10, Y11); \
	VMOVDQU START(9), Y1; DIAGONAL(4, half, Y4, Y12, Y1); \
	VMOVDQU START(0), Y1; DIAGONAL(0, half, Y0, Y1, Y5)

// func squareAVX2(z, x *element)
TEXT ·squareAVX2(SB), NOSPLIT, $672-16
	MOVQ z+0(FP), DI
	MOVQ x+8(FP), SI
	BEGIN
	SQUARE(0)
	SQUARE(32)
	REDUCE
	RET

// TIMES multiplies c by a small factor: its low 32 bits by VPMULUDQ, and its high ones in place, by the factor
// shifted up by 32. That is exact while the product is below 2^64.
#define TIMES(factor, shifted, c) VPMULUDQ factor, c, L; VPMULLD shifted, c, c; VPADDQ L, c, c

// LIMB sets c to m*x + n*(2p - y) in one limb. A limb of 2p is above that of any element and below 2^53, so with
// m and n at most 64 nothing is negative, and c is below 2^58 + 2^59.
#define LIMB(at, twop, c) \
	VMOVDQU twop, H; VPSUBQ (at)(DX), H, H; TIMES(Y12, Y13, H); \
	VMOVDQU (at)(SI), c; TIMES(Y10, Y11, c); VPADDQ H, c, c

// DIFFERENCE leaves columns for FINISH. The bits of column 4 from 48 up, less than 2^12, come back at the bottom
// times 2^32 + 977.
#define DIFFERENCE(half, c0, c1, c2, c3, c4) \
	LIMB(256+half, TWOP4, c4); LIMB(half, TWOP0, c0); \
	VPSRLQ $48, c4, H; VPAND MASK48, c4, c4; VPMULUDQ N977, H, L; VPSLLQ $32, H, H; VPADDQ H, c0, c0; VPADDQ L, c0, c0; \
	LIMB(64+half, TWOP1, c1); LIMB(128+half, TWOP1, c2); LIMB(192+half, TWOP1, c3)

// func subtractAVX2(z *element, m uint64, x *element, n uint64, y *element)
TEXT ·subtractAVX2(SB), NOSPLIT, $0-40
	MOVQ z+0(FP), DI
	MOVQ x+16(FP), SI
	MOVQ y+32(FP), DX
	VPBROADCASTQ m+8(FP), Y10
	VPBROADCASTQ n+24(FP), Y12
	VPSLLQ $32, Y10, Y11
	VPSLLQ $32, Y12, Y13
	DIFFERENCE(0, Y0, Y1, Y2, Y3, Y4)
	DIFFERENCE(32, Y5, Y6, Y7, Y8, Y9)
	FINISH
	RET
