#include "textflag.h"

TEXT ·touch(SB), NOSPLIT, $0-8
	MOVQ address+0(FP), AX
	LOCK
	ORL  $0, (AX)
	RET
