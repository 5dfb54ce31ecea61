package policy

import (
	"os"
	"strconv"
"time"
)

// Knob is an experiment's setting.
func Knob(name string, v float64) float64 {
	if f, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return f
	}
	return v
}

var (
	kSC = Knob("SC",0)
	kFW = Knob("FW",1)
	kCF = Knob("CF",0)
 kStay = Knob("STAY",12)
 kLeft = Knob("LEFT",2)
 kBack = Knob("BACK",0)
	kCut = int64(Knob("CUT",4))
	kLCut = int64(Knob("LCUT",100))
 KWarm = Knob("WARM",1)
 kMost = int64(Knob("MOST",8))
 kFull = int64(Knob("FULL",16))
 kLook = Knob("LOOK",0.04)
 kShort = Knob("SHORT",2)
 kDue = Knob("DUE",2)
	kOL = Knob("OL",0)
 kK = Knob("K",0)
 kHad = Knob("HAD",0.5)
	kMin = Knob("MIN",0)
	KRec = Knob("REC",1)
	kWhole = Knob("WH",0)
 kWide = Knob("WIDE",0)
	kPrior = Knob("PRIOR",1)
	kLL = Knob("LL",10)
 kLP = time.Duration(Knob("LP",8))
 kCrowd = Knob("CROWD",1)
	kThr = Knob("THR",10000)
	kHold    = Knob("HOLD", 0.125)
	kChance  = Knob("CH", 1.5)
	KDisk    = Knob("DISK", 1)
	kWeight  = Knob("LW", 3)
	kSession = Knob("SP", 128)
	kCost    = Knob("CP", 1)
	kRate    = Knob("RATE", 1)
	kPlanned = Knob("PL", 0.9)
	kLanes   = int64(Knob("LANES", 8))
	kSmall   = Knob("SMALL", 1)
	kUrg     = Knob("URG", 3)
	kLeast   = Knob("LEAST", 4096)
)
