#include "textflag.h"

// Each carry is the sign of a 32-bit half. Packing keeps the signs, so eight keys give one 16-bit mask. It needs only SSE2.
TEXT ·markWords(SB), NOSPLIT, $0-56
	MOVQ       words_base+0(FP), DI
	MOVQ       words_len+8(FP), CX
	MOVQ       c+24(FP), X4
	MOVQ       keys_base+32(FP), SI
	PUNPCKLQDQ X4, X4
	SHLQ       $2, CX
	JZ         done

next:
	MOVOU    (SI), X0
	MOVOU    16(SI), X1
	MOVOU    32(SI), X2
	MOVOU    48(SI), X3
	PADDQ    X4, X0
	PADDQ    X4, X1
	PADDQ    X4, X2
	PADDQ    X4, X3
	PACKSSLW X1, X0
	PACKSSLW X3, X2
	PACKSSWB X2, X0
	PMOVMSKB X0, AX
	MOVW     AX, (DI)
	ADDQ     $64, SI
	ADDQ     $2, DI
	DECQ     CX
	JNZ      next

done:
	RET
