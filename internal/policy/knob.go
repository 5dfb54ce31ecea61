package policy

import (
	"os"
	"strconv"
)

func knob(name string, def float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return def
}

var (
	kGamma      = knob("GAMMA", 2)
	kSunk       = knob("SUNK", 0)
	kFuture     = knob("FUTURE", 1)
	kSpare      = knob("SPARE", 2)
	kHeavy      = knob("HEAVY", 0)
	kTauMin     = knob("TAUMIN", 10)
	kStay       = knob("STAY", 12)
	kStayMin    = knob("STAYMIN", 2)
	kLookPart   = knob("LOOKPART", 8)
	kLookMax    = knob("LOOKMAX", 10)
	kTrickle    = knob("TRICKLE", 128)
	kScreen     = knob("SCREEN", 60)
	kOverdue    = knob("OVERDUE", 120)
	kHalf       = knob("HALF", 2)
	kShare      = knob("SHARE", 1)
	kUrg        = knob("URG", 0)
	kUsual      = knob("USUAL", 0.25)
	kMissed     = knob("MISSED", 5)
	kFade       = knob("FADE", 8)
	kQuant      = knob("QUANT", 0.4)
	kCutover    = knob("CUT", 8)
	kCutMost    = knob("CUTMOST", 4)
	kGoodput    = knob("GOODPUT", 945)
	kShortM     = knob("SHORTM", 2)
	kShortA     = knob("SHORTA", 4)
	kLearn      = knob("LEARN", 1)
	kT0         = knob("T0", 0.8)
	kT1         = knob("T1", 0.5)
	kT2         = knob("T2", 0.2)
	kOffset     = knob("OFFSET", 2)
	kLateAge    = knob("LATEAGE", 1)
	kTaper      = knob("TAPER", 0)
	kTail       = knob("TAIL", 0.2)
	kMargin     = knob("MARGIN", 0.4)
	kTightLanes = knob("TL", 8)
	kTightX     = knob("TX", 2)
	kK          = knob("K", 1000)
	kKS         = knob("KS", 3)
	kMH         = knob("MH", 1)
	kCap = knob("CAP", 100)
	kMinLanes = knob("ML", 3)
	kX          = knob("X", 0)
	kY          = knob("Y", 0)
)
