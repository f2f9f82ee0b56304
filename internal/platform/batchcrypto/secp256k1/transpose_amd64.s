//go:build !purego

#include "textflag.h"

// These routines move points between the lanes of a jacobian and values of type point. A row is one limb in all lanes,
// and each step moves four rows. BX is the step's offset in a point, and CX is where the last step ends.

#define FOUR_POINTS(at, a, b, c, d) MOVQ (at)(SI), a; MOVQ (at+8)(SI), b; MOVQ (at+16)(SI), c; MOVQ (at+24)(SI), d

// TRANSPOSE transposes the words of Y0 to Y3.
#define TRANSPOSE \
	VPUNPCKLQDQ Y1, Y0, Y4; VPUNPCKHQDQ Y1, Y0, Y5; VPUNPCKLQDQ Y3, Y2, Y6; VPUNPCKHQDQ Y3, Y2, Y7; \
	VPERM2I128 $0x20, Y6, Y4, Y0; VPERM2I128 $0x20, Y7, Y5, Y1; VPERM2I128 $0x31, Y6, Y4, Y2; VPERM2I128 $0x31, Y7, Y5, Y3

#define NEXT_STEP ADDQ $256, DI; ADDQ $32, BX; CMPQ BX, CX; JB step

// func loadAVX2(p *jacobian, from *[Lanes]*point, bytes int)
TEXT ·loadAVX2(SB), NOSPLIT, $0-24
	MOVQ p+0(FP), DI
	MOVQ from+8(FP), SI
	MOVQ bytes+16(FP), CX
	FOUR_POINTS(0, R8, R9, R10, R11)
	XORL BX, BX

step:
	VMOVDQU (R8)(BX*1), Y0; VMOVDQU (R9)(BX*1), Y1; VMOVDQU (R10)(BX*1), Y2; VMOVDQU (R11)(BX*1), Y3
	TRANSPOSE
	VMOVDQU Y0, 0(DI); VMOVDQU Y1, 64(DI); VMOVDQU Y2, 128(DI); VMOVDQU Y3, 192(DI)
	NEXT_STEP
	VZEROUPPER
	RET

// TWO_POINTS loads four words of a into the lower half of a register, and four of b into its upper half.
#define TWO_POINTS(a, b, y, z) VMOVDQU (a)(BX*1), y; VINSERTI64X4 $1, (b)(BX*1), z, z

// func loadIFMA(p *jacobian, from *[Lanes]*point, bytes int)
TEXT ·loadIFMA(SB), NOSPLIT, $0-24
	MOVQ p+0(FP), DI
	MOVQ from+8(FP), SI
	MOVQ bytes+16(FP), CX
	FOUR_POINTS(0, R8, R9, R10, R11)
	FOUR_POINTS(32, R12, R13, AX, DX)
	XORL BX, BX

step:
	TWO_POINTS(R8, R10, Y0, Z0); TWO_POINTS(R9, R11, Y1, Z1); TWO_POINTS(R12, AX, Y2, Z2); TWO_POINTS(R13, DX, Y3, Z3)
	VPUNPCKLQDQ Z1, Z0, Z4; VPUNPCKHQDQ Z1, Z0, Z5; VPUNPCKLQDQ Z3, Z2, Z6; VPUNPCKHQDQ Z3, Z2, Z7
	VSHUFI64X2 $0x88, Z6, Z4, Z0; VSHUFI64X2 $0x88, Z7, Z5, Z1; VSHUFI64X2 $0xDD, Z6, Z4, Z2; VSHUFI64X2 $0xDD, Z7, Z5, Z3
	VMOVDQU64 Z0, 0(DI); VMOVDQU64 Z1, 64(DI); VMOVDQU64 Z2, 128(DI); VMOVDQU64 Z3, 192(DI)
	NEXT_STEP
	VZEROUPPER
	RET

// func storeFour(to *[4]*point, firstLimb *uint64)
TEXT ·storeFour(SB), NOSPLIT, $0-16
	MOVQ to+0(FP), SI
	MOVQ firstLimb+8(FP), DI
	MOVL $128, CX
	FOUR_POINTS(0, R8, R9, R10, R11)
	XORL BX, BX

step:
	VMOVDQU 0(DI), Y0; VMOVDQU 64(DI), Y1; VMOVDQU 128(DI), Y2; VMOVDQU 192(DI), Y3
	TRANSPOSE
	VMOVDQU Y0, (R8)(BX*1); VMOVDQU Y1, (R9)(BX*1); VMOVDQU Y2, (R10)(BX*1); VMOVDQU Y3, (R11)(BX*1)
	NEXT_STEP
	VZEROUPPER
	RET
