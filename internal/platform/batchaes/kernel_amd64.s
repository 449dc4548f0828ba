#include "textflag.h"

// NEXT_KEY derives a round's key from the previous one in X0 (FIPS 197, section 5.2). Each word becomes the exclusive or
// of the words up to it and of the substituted last word.
#define NEXT_KEY(round, constant) \
	AESKEYGENASSIST $constant, X0, X1; PSHUFD $0xff, X1, X1; \
	MOVO X0, X2; PSLLO $4, X2; PXOR X2, X0;                  \
	MOVO X0, X2; PSLLO $8, X2; PXOR X2, X0;                  \
	PXOR X1, X0; MOVOU X0, (round*16)(DI)

// kernel_amd64.go declares the arguments.
TEXT ·expandKey(SB), NOSPLIT, $0-16
	MOVQ  keys+0(FP), DI
	MOVQ  key+8(FP), SI
	MOVOU (SI), X0
	MOVOU X0, (DI)
	NEXT_KEY(1, 0x01); NEXT_KEY(2, 0x02); NEXT_KEY(3, 0x04); NEXT_KEY(4, 0x08); NEXT_KEY(5, 0x10)
	NEXT_KEY(6, 0x20); NEXT_KEY(7, 0x40); NEXT_KEY(8, 0x80); NEXT_KEY(9, 0x1b); NEXT_KEY(10, 0x36)
	RET

// The iterations are independent, so the processor overlaps them.
TEXT ·runKernel(SB), NOSPLIT, $0-56
	MOVQ  keys+0(FP), AX
	MOVQ  output+8(FP), DI
	MOVQ  stride+16(FP), DX
	MOVQ  prefix+24(FP), X11
	MOVQ  indexes_base+32(FP), SI
	MOVQ  indexes_len+40(FP), CX
	MOVOU (AX), X0; MOVOU 16(AX), X1; MOVOU 32(AX), X2; MOVOU 48(AX), X3; MOVOU 64(AX), X4; MOVOU 80(AX), X5
	MOVOU 96(AX), X6; MOVOU 112(AX), X7; MOVOU 128(AX), X8; MOVOU 144(AX), X9; MOVOU 160(AX), X10

block:
	MOVO       X11, X12
	PINSRD     $2, (SI), X12
	PXOR       X0, X12
	AESENC     X1, X12; AESENC X2, X12; AESENC X3, X12; AESENC X4, X12; AESENC X5, X12
	AESENC     X6, X12; AESENC X7, X12; AESENC X8, X12; AESENC X9, X12
	AESENCLAST X10, X12
	MOVOU      X12, (DI)
	ADDQ       $4, SI
	ADDQ       DX, DI
	DECQ       CX
	JNZ        block
	RET
