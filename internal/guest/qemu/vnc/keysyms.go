package vnc

// legacySets are the characters of X11's keysyms that are older than Unicode's, by their high byte and from the low byte firstLegacy. A space is nothing.
var legacySets = map[uint32][]rune{
	0x01: []rune("Ą˘Ł ĽŚ  ŠŞŤŹ ŽŻ ą˛ł ľśˇ šşťź˝žżŔ  Ă ĹĆ Č Ę Ě  ĎĐŃŇ  Ő  ŘŮ Ű  Ţ ŕ  ă ĺć č ę ě  ďđńň  ő  řů ű  ţ˙"),                                        // Latin-2
	0x02: []rune("Ħ    Ĥ  İ ĞĴ    ħ    ĥ  ı ğĵ        ĊĈ              Ġ  Ĝ    ŬŜ      ċĉ              ġ  ĝ    ŭŝ"),                                         // Latin-3
	0x03: []rune(" ĸŖ ĨĻ   ĒĢŦ      ŗ ĩļ   ēģŧŊ ŋĀ      Į    Ė  Ī ŅŌĶ     Ų   ŨŪ ā      į    ė  ī ņōķ     ų   ũū"),                                         // Latin-4
	0x06: []rune("ђѓёєѕіїјљњћќґўџ№ЂЃЁЄЅІЇЈЉЊЋЌҐЎЏюабцдефгхийклмнопярстужвьызшэщчъЮАБЦДЕФГХИЙКЛМНОПЯРСТУЖВЬЫЗШЭЩЧЪ"),                                        // Cyrillic
	0x07: []rune("ΆΈΉΊΪ ΌΎΫ Ώ  ΅― άέήίϊΐόύϋΰώ     ΑΒΓΔΕΖΗΘΙΚΛΜΝΞΟΠΡΣ ΤΥΦΧΨΩ       αβγδεζηθικλμνξοπρσςτυφχψω"),                                              // Greek
	0x08: []rune("⎷┌─⌠⌡│⎡⎣⎤⎦⎛⎝⎞⎠⎨⎬           ≤≠≥∫∴∝∞  ∇  ∼≃   ⇔⇒≡      √   ⊂⊃∩∪∧∨               ∂      ƒ    ←↑→↓"),                                         // technical
	0x0a: []rune("\u2003\u2002\u2004\u2005\u2007\u2008\u2009\u200a—– ␣ …‥⅓⅔⅕⅖⅗⅘⅙⅚℅  ‒⟨.⟩    ⅛⅜⅝⅞  ™☓ ◁▷○▯‘’“”℞‰′″ ✝ ▬◀▶●▮◦▫▭△▽☆•▪▲▼☜☞♣♦♥ ✠†‡✓✗♯♭♂♀☎⌕℗‸‚„"), // publishing
	0x13: []rune("                           ŒœŸ"),                                                                                                         // Latin-9
}

const firstLegacy = 0xa1

// character returns what a keysym types, or zero. A dead key stands for itself.
func character(sym uint32) rune {
	const lastLatin1, unicodeSyms, euro, firstDead, lastDead = 0xff, 0x01000000, 0x20ac, 0xfe50, 0xfe6f
	switch set, i := legacySets[sym>>8], int(sym&0xff)-firstLegacy; {
	case 0 <= i && i < len(set) && set[i] != ' ':
		return set[i]
	case sym <= lastLatin1 || sym == euro || firstDead <= sym && sym <= lastDead || sym&0xff000000 == unicodeSyms:
		return rune(sym &^ unicodeSyms)
	}
	return 0
}
