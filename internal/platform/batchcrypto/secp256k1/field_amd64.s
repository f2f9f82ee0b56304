//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Each register holds one limb of eight numbers. Every routine takes and gives elements within the bounds in field.go
// (limbs 0 to 3 below 2^52, limb 4 below 2^48 + 2^8), and reads all its input before it writes, so z may be x or y.
// Only Z16 to Z31 are used, which SSE code cannot see, so no VZEROUPPER is needed.

DATA constants<>+0(SB)/8, $0xFFFFFFFFFFFFF
DATA constants<>+8(SB)/8, $0xFFFFFFFFFFFF
DATA constants<>+16(SB)/8, $0x1000003D1
DATA constants<>+24(SB)/8, $0x1000003D10
DATA constants<>+32(SB)/8, $0x1FFFFDFFFFF85E
DATA constants<>+40(SB)/8, $0x1FFFFFFFFFFFFE
DATA constants<>+48(SB)/8, $0x1FFFFFFFFFFFE
GLOBL constants<>(SB), RODATA|NOPTR, $56

#define MASK52 constants<>+0(SB)
#define MASK48 constants<>+8(SB)
#define TWO256 constants<>+16(SB) // 2^256 mod p, below 2^33
#define TWO260 constants<>+24(SB) // 2^260 mod p, below 2^37
#define TWOP0 constants<>+32(SB) // twice limb 0 of p
#define TWOP1 constants<>+40(SB) // twice limbs 1, 2 and 3
#define TWOP4 constants<>+48(SB) // twice limb 4

// C0 to C9 are the columns of a long multiplication, and column k has the weight 2^(52k). A0 to A4 hold the limbs of a
// factor, and later serve as scratch registers, as T does.
#define C0 Z16
#define C1 Z17
#define C2 Z18
#define C3 Z19
#define C4 Z20
#define C5 Z21
#define C6 Z22
#define C7 Z23
#define C8 Z24
#define C9 Z25
#define A0 Z26
#define A1 Z27
#define A2 Z28
#define A3 Z29
#define A4 Z30
#define T Z31

// UNLESS_IFMA jumps to the routine for AVX2, unless the active backend is IFMA. Choosing in Go would cost every
// operation a second call.
#define UNLESS_IFMA(other) CMPB ·activeBackend(SB), $const_backendIFMA; JEQ 2(PC); JMP other

#define ZERO(r) VPXORQ r, r, r
#define TWICE(r) VPADDQ r, r, r

// MULADD multiplies the low 52 bits of a and b, and adds the product's low 52 bits to lo, and its high 52 to hi.
#define MULADD(a, b, lo, hi) VPMADD52LUQ a, b, lo; VPMADD52HUQ a, b, hi

// CARRY adds what from holds above 52 bits to the next column. Those bits of from must then be ignored.
#define CARRY(from, to) VPSRLQ $52, from, T; VPADDQ T, to, to

#define STORE(c, mask, at) VPANDQ.BCST mask, c, c; VMOVDQU64 c, at(DI)

// BEGIN loads the element at SI, and clears the columns.
#define BEGIN \
	VMOVDQU64 0(SI), A0; VMOVDQU64 64(SI), A1; VMOVDQU64 128(SI), A2; VMOVDQU64 192(SI), A3; VMOVDQU64 256(SI), A4; \
	ZERO(C0); ZERO(C1); ZERO(C2); ZERO(C3); ZERO(C4); ZERO(C5); ZERO(C6); ZERO(C7); ZERO(C8); ZERO(C9)

// FINISH stores, as an element, the number in columns C0 to C4 plus A1 * 2^256. Each column must be below 2^59 + 2^58,
// and A1 below 2^37. The bits of C4 from 48 up have the weight 2^256 too, so they are added to A1, which stays below
// 2^38. Then A1 * (2^256 mod p), which equals A1 * 2^256 modulo p, is added to the lowest columns. That adds less than
// 2^52 to C0 and C1, so columns stay below 2^60, carries below 2^8, and limb 4 below 2^48 + 2^8.
#define FINISH \
	VPSRLQ $48, C4, T; VPADDQ T, A1, A1; VPANDQ.BCST MASK48, C4, C4; \
	VPBROADCASTQ TWO256, A0; MULADD(A0, A1, C0, C1); \
	CARRY(C0, C1); CARRY(C1, C2); CARRY(C2, C3); CARRY(C3, C4); \
	STORE(C0, MASK52, 0); STORE(C1, MASK52, 64); STORE(C2, MASK52, 128); STORE(C3, MASK52, 192); VMOVDQU64 C4, 256(DI)

// REDUCE reduces the product in columns C0 to C9 modulo p, and stores it. The product of two limbs has a low and a high
// half of 52 bits. C0 to C8 are each a sum of at most nine such halves, so below 2^56, and C9, the high half of the two
// top limbs' product, is below 2^45. After the carries C9 is below 2^46, and C5 to C8 have passed on their bits above
// 52, so MULADD loses nothing by reading only 52 bits. Five columns are a factor of 2^260. So each of C5 to C9 is
// multiplied by 2^260 mod p and added five columns lower, which leaves C0 to C4 below 2^57, and in A1 less than
// 2^(46+37-52) of weight 2^260, or 2^35 of weight 2^256.
#define REDUCE \
	CARRY(C5, C6); CARRY(C6, C7); CARRY(C7, C8); CARRY(C8, C9); \
	VPBROADCASTQ TWO260, A0; ZERO(A1); \
	MULADD(A0, C5, C0, C1); MULADD(A0, C6, C1, C2); MULADD(A0, C7, C2, C3); MULADD(A0, C8, C3, C4); MULADD(A0, C9, C4, A1); \
	VPSLLQ $4, A1, A1; \
	FINISH

// ROW adds A0 to A4, times one limb of the element at DX, to six columns.
#define ROW(at, c0, c1, c2, c3, c4, c5) \
	VMOVDQU64 at(DX), T; \
	MULADD(T, A4, c4, c5); MULADD(T, A3, c3, c4); MULADD(T, A2, c2, c3); MULADD(T, A1, c1, c2); MULADD(T, A0, c0, c1)

// func mul(z, x, y *element)
TEXT ·mul(SB), NOSPLIT, $0-24
	UNLESS_IFMA(·mulAVX2(SB))
	MOVQ z+0(FP), DI
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DX
	BEGIN
	ROW(0, C0, C1, C2, C3, C4, C5)
	ROW(64, C1, C2, C3, C4, C5, C6)
	ROW(128, C2, C3, C4, C5, C6, C7)
	ROW(192, C3, C4, C5, C6, C7, C8)
	ROW(256, C4, C5, C6, C7, C8, C9)
	REDUCE
	RET

// func square(z, x *element)
// The columns come to the same as in mul: each product of two different limbs twice, and each square once.
TEXT ·square(SB), NOSPLIT, $0-16
	UNLESS_IFMA(·squareAVX2(SB))
	MOVQ z+0(FP), DI
	MOVQ x+8(FP), SI
	BEGIN
	MULADD(A0, A1, C1, C2); MULADD(A0, A2, C2, C3); MULADD(A0, A3, C3, C4); MULADD(A0, A4, C4, C5)
	MULADD(A1, A2, C3, C4); MULADD(A1, A3, C4, C5); MULADD(A1, A4, C5, C6)
	MULADD(A2, A3, C5, C6); MULADD(A2, A4, C6, C7)
	MULADD(A3, A4, C7, C8)
	TWICE(C1); TWICE(C2); TWICE(C3); TWICE(C4); TWICE(C5); TWICE(C6); TWICE(C7); TWICE(C8)
	MULADD(A0, A0, C0, C1); MULADD(A1, A1, C2, C3); MULADD(A2, A2, C4, C5); MULADD(A3, A3, C6, C7); MULADD(A4, A4, C8, C9)
	REDUCE
	RET

// LIMB sets c to m*x + n*(2p - y) in one limb. A limb of 2p is above that of any element and below 2^53, so with
// m and n at most 64 nothing is negative, and c is below 2^58 + 2^59.
#define LIMB(at, twop, c) \
	VPBROADCASTQ twop, T; VPSUBQ at(DX), T, T; VPMULLQ T, A3, T; \
	VMOVDQU64 at(SI), c; VPMULLQ c, A2, c; VPADDQ T, c, c

// func subtract(z *element, m uint64, x *element, n uint64, y *element)
TEXT ·subtract(SB), NOSPLIT, $0-40
	UNLESS_IFMA(·subtractAVX2(SB))
	MOVQ z+0(FP), DI
	MOVQ m+8(FP), AX
	MOVQ x+16(FP), SI
	MOVQ n+24(FP), BX
	MOVQ y+32(FP), DX
	VPBROADCASTQ AX, A2
	VPBROADCASTQ BX, A3
	LIMB(0, TWOP0, C0)
	LIMB(64, TWOP1, C1)
	LIMB(128, TWOP1, C2)
	LIMB(192, TWOP1, C3)
	LIMB(256, TWOP4, C4)
	ZERO(A1)
	FINISH
	RET

// LANE merges into C0 to C4 the five limbs at the lane's address, which lie BX apart. DX is three times BX.
#define LANE(lane) \
	MOVQ (8*lane)(SI), AX; MOVL $(1<<lane), CX; KMOVW CX, K1; \
	VPBROADCASTQ (AX), K1, C0; VPBROADCASTQ (AX)(BX*1), K1, C1; VPBROADCASTQ (AX)(BX*2), K1, C2; \
	VPBROADCASTQ (AX)(DX*1), K1, C3; VPBROADCASTQ (AX)(BX*4), K1, C4

// func gatherIFMA(z *element, from *[Lanes]*uint64, stride uintptr)
TEXT ·gatherIFMA(SB), NOSPLIT, $0-24
	MOVQ z+0(FP), DI
	MOVQ from+8(FP), SI
	MOVQ stride+16(FP), BX
	LEAQ (BX)(BX*2), DX
	ZERO(C0); ZERO(C1); ZERO(C2); ZERO(C3); ZERO(C4)
	LANE(0); LANE(1); LANE(2); LANE(3); LANE(4); LANE(5); LANE(6); LANE(7)
	VMOVDQU64 C0, 0(DI); VMOVDQU64 C1, 64(DI); VMOVDQU64 C2, 128(DI); VMOVDQU64 C3, 192(DI); VMOVDQU64 C4, 256(DI)
	RET
