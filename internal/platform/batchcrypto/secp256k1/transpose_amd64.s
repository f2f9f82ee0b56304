//go:build !purego

#include "textflag.h"

// This routine moves points from the lanes of a jacobian to values of type point. A row is one limb in all lanes,
// and each step moves four rows. BX is the step's offset in a point, and CX is where the last step ends.

#define FOUR_POINTS(at, a, b, c, d) MOVQ (at)(SI), a; MOVQ (at+8)(SI), b; MOVQ (at+16)(SI), c; MOVQ (at+24)(SI), d

// TRANSPOSE transposes the words of Y0 to Y3.
#define TRANSPOSE \
	VPUNPCKLQDQ Y1, Y0, Y4; VPUNPCKHQDQ Y1, Y0, Y5; VPUNPCKLQDQ Y3, Y2, Y6; VPUNPCKHQDQ Y3, Y2, Y7; \
	VPERM2I128 $0x20, Y6, Y4, Y0; VPERM2I128 $0x20, Y7, Y5, Y1; VPERM2I128 $0x31, Y6, Y4, Y2; VPERM2I128 $0x31, Y7, Y5, Y3

#define NEXT_STEP ADDQ $256, DI; ADDQ $32, BX; CMPQ BX, CX; JB step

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
