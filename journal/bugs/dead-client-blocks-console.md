# A client that died in a paste blocked the console

**Found by** a review of the manual's limits at 044f7a6.

**How it showed.** Other connections' input waited up to five minutes.

**Cause.** A paste [kept its turn](console-pastes-interleave.md) until its session ended.

**Fix.** It is reset once its client has been silent for 20 s, if another that is heard has input. With nobody waiting, it still outlasts an outage.

**Cost.** A paste is cut by such an outage, which its client is told. The next input then follows half a line, as it did after five minutes. The error is shared with readers that fall behind, since released clients refuse a new one.

**Test.** `TestAPasteWhoseClientHasDiedHoldsUpNoOtherForLong` and `TestAPasteOutlastsALongOutageThatHoldsUpNobody`.
