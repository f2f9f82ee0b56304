//go:build !purego

#include "textflag.h"

// In both routines AX is the offset of a block in the data, and CX that of the last block, which may overlap the one before.

// REPEAT puts the same 16 bits into every word of a register. x is the register's lower half.
#define REPEAT(word, x, y) MOVL $word, DX; VMOVD DX, x; VPBROADCASTW x, y

// NEXT goes on to the next block, if there is one.
#define NEXT(block) CMPQ AX, CX; JAE done; ADDQ $16, AX; CMPQ AX, CX; CMOVQHI CX, AX; JMP block

DATA digits<>+0(SB)/8, $"01234567"
DATA digits<>+8(SB)/8, $"89abcdef"
GLOBL digits<>(SB), RODATA|NOPTR, $16

// func encodeAVX2(text, data *byte, size int)
TEXT ·encodeAVX2(SB), NOSPLIT, $0-24
	MOVQ text+0(FP), DI
	MOVQ data+8(FP), SI
	MOVQ size+16(FP), CX
	SUBQ $16, CX
	XORQ AX, AX
	VBROADCASTI128 digits<>(SB), Y2
	REPEAT(0x0f0f, X3, Y3)

block:
	VPMOVZXBW (SI)(AX*1), Y0
	VPSRLW    $4, Y0, Y1
	VPSLLW    $8, Y0, Y0
	VPOR      Y1, Y0, Y0
	VPAND     Y3, Y0, Y0     // Each word has its byte's high digit, and then the low one.
	VPSHUFB   Y0, Y2, Y0
	VMOVDQU   Y0, (DI)(AX*2)
	NEXT(block)

done:
	VZEROUPPER
	RET

// func decodeAVX2(data, text *byte, size int) bool
TEXT ·decodeAVX2(SB), NOSPLIT, $0-25
	MOVQ data+0(FP), DI
	MOVQ text+8(FP), SI
	MOVQ size+16(FP), CX
	SUBQ $16, CX
	XORQ AX, AX
	REPEAT(0x3030, X4, Y4)   // '0'
	REPEAT(0x2020, X5, Y5)   // the bit of lower case
	REPEAT(0x6161, X6, Y6)   // 'a'
	REPEAT(0x0909, X7, Y7)
	REPEAT(0x0505, X8, Y8)
	REPEAT(0x0a0a, X9, Y9)
	REPEAT(0x0110, X10, Y10) // the weights of two digits
	VPXOR Y11, Y11, Y11      // It stays zero while all is hex.

block:
	VMOVDQU      (SI)(AX*2), Y0
	VPOR         Y5, Y0, Y1
	VPSUBB       Y4, Y0, Y0     // 0 to 9 for a decimal digit, and over 15 for a letter
	VPSUBB       Y6, Y1, Y1     // 0 to 5 for a letter, and over 200 for a decimal digit
	VPSUBUSB     Y7, Y0, Y2
	VPSUBUSB     Y8, Y1, Y3
	VPMINUB      Y2, Y3, Y2
	VPOR         Y2, Y11, Y11
	VPADDB       Y9, Y1, Y1
	VPMINUB      Y1, Y0, Y0
	VPMADDUBSW   Y10, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSWB    X1, X0, X0
	VMOVDQU      X0, (DI)(AX*1)
	NEXT(block)

done:
	VPTEST Y11, Y11
	SETEQ  ret+24(FP)
	VZEROUPPER
	RET
