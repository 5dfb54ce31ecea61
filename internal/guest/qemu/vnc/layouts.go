package vnc

// layouts are what XKB's layouts of those names type on each of characterKeys: plain, with Shift, with AltGr, and with both.
// The last row may leave out what the others can type, also with a dead key, since only XKB has it there.
// A space is nothing, and a dead key is its keysym. A connection keeps its layout's place in this list, so the list only grows.
var layouts = []layout{
	{"us", []string{
		"`1234567890-=qwertyuiop[]asdfghjkl;'\\ zxcvbnm,./",
		"~!@#$%^&*()_+QWERTYUIOP{}ASDFGHJKL:\"| ZXCVBNM<>?",
	}},
	{"gb", []string{
		"`1234567890-=qwertyuiop[]asdfghjkl;'#\\zxcvbnm,./",
		"¬!\"£$%^&*()_+QWERTYUIOP{}ASDFGHJKL:@~|ZXCVBNM<>?",
		"|¹²³€½¾{[]}\\\ufe5b@ſe¶ŧ←↓→øþ\ufe57\ufe53æßðđŋħ\ufe61ĸł\ufe51\ufe52\ufe50|«»¢„“”µ•·\ufe60",
		" ¡⅛ ¼⅜⅝⅞™±°¿\ufe5cΩ§ ®Ŧ¥↑ıØÞ\ufe58\ufe54ÆẞÐªŊĦ\ufe62 Ł\ufe59\ufe5a\ufe55¦  ©‚‘’º×÷\ufe56",
	}},
	{"de", []string{
		"\ufe521234567890ß\ufe51qwertzuiopü+asdfghjklöä#<yxcvbnm,.-",
		"°!\"§$%&/()=?\ufe50QWERTZUIOPÜ*ASDFGHJKLÖÄ'>YXCVBNM;:_",
		"′¹²³¼½¬{[]}\\\ufe5b@ſ€¶ŧ←↓→øþ\ufe57~æſðđŋħ\ufe60ĸł\ufe59\ufe52’|»«¢„“”µ·…–",
		"″¡⅛£¤⅜⅝⅞™± ¿\ufe5cΩ  ®Ŧ¥↑ıØÞ\ufe58¯ÆẞÐªŊĦ\ufe56 Ł \ufe5a\ufe55\ufe68›‹©‚‘ º×÷—",
	}},
	{"ch", []string{
		"§1234567890'\ufe52qwertzuiopü\ufe57asdfghjklöä$<yxcvbnm,.-",
		"°+\"*ç%&/()=?\ufe50QWERTZUIOPè!ASDFGHJKLéà£>YXCVBNM;:_",
		"¬|@#¼½¬|¢]}\ufe51\ufe53@ſ€¶ŧ←↓→œþ[]æßðđŋħ\ufe61ĸł\ufe51{}\\«»¢„“”µ•·\ufe60",
		" ¡⅛  ⅜⅝⅞™± ¿\ufe5cΩ  ®Ŧ¥↑ıŒÞ\ufe58\ufe54ÆẞÐªŊĦ\ufe62 Ł\ufe59\ufe5a\ufe55¦  ©‚‘’º×÷\ufe56",
	}},
	{"fr", []string{
		"²&é\"'(-è_çà)=azertyuiop\ufe52$qsdfghjklmù*<wxcvbn,;:!",
		"~1234567890°+AZERTYUIOP\ufe57£QSDFGHJKLM%µ>WXCVBN?./§",
		"¬¹~#{[|`\\^@]}æ«€¶ŧ←↓→øþ\ufe57¤@ßðđŋħ\ufe61ĸłµ\ufe52\ufe50|ł»¢„“”\ufe51•·\ufe60",
		" ¡⅛  ⅜⅝⅞™± ¿\ufe5cÆ  ®Ŧ¥↑ıØÞ\ufe58\ufe54ΩẞÐªŊĦ\ufe62 Łº\ufe5a\ufe55¦Ł ©‚‘’\ufe59×÷\ufe56",
	}},
	{"be", []string{
		"²&é\"'(§è!çà)-azertyuiop\ufe52$qsdfghjklmùµ<wxcvbn,;:=",
		"³1234567890°_AZERTYUIOP\ufe57*QSDFGHJKLM%£>WXCVBN?./+",
		"¬|@#¼½^{[{}\\\ufe5b@ſ€¶ŧ←↓→œþ[]æßðđŋħ\ufe61ĸł\ufe51\ufe51\ufe50\\«»¢„“”\ufe5b•·\ufe53",
		" ¡⅛  ⅜⅝⅞™± ¿\ufe5cΩ  ®Ŧ¥↑ıŒÞ\ufe58\ufe54ÆẞÐªŊĦ\ufe62 Ł\ufe59\ufe5a\ufe55   ©‚‘’º×÷\ufe56",
	}},
	{"es", []string{
		"º1234567890'¡qwertyuiop\ufe50+asdfghjklñ\ufe51ç<zxcvbnm,.-",
		"ª!\"·$%&/()=?¿QWERTYUIOP\ufe52*ASDFGHJKLÑ\ufe57Ç>ZXCVBNM;:_",
		"\\|@#~½¬{[]}\\\ufe5b@ſ€¶ŧ←↓→øþ[]æßðđŋħ\ufe61ĸł\ufe53{}|«»¢„“”µ•·\ufe60",
		"  ⅛£ ⅜⅝⅞™±° \ufe5cΩ§ ®Ŧ¥↑ıØÞ\ufe58\ufe54ÆẞÐ ŊĦ\ufe62 Ł\ufe59\ufe5a\ufe55¦  ©‚‘’ ×÷\ufe56",
	}},
	{"latam", []string{
		"|1234567890'¿qwertyuiop\ufe51+asdfghjklñ{}<zxcvbnm,.-",
		"°!\"#$%&/()=?¡QWERTYUIOP\ufe57*ASDFGHJKLÑ[]>ZXCVBNM;:_",
		"¬|@·~½¬{[]}\\\ufe5b@ſ€¶ŧ←↓→øþ\ufe57~æßðđŋħ\ufe61ĸł~\ufe52\ufe50\\«»¢„“”µ•·\ufe60",
		"  ⅛£ ⅜⅝⅞™±  \ufe5cΩ§ ®Ŧ¥↑ıØÞ\ufe58\ufe54ÆẞÐªŊĦ\ufe62 Ł\ufe59     ©‚‘’º×÷\ufe56",
	}},
	{"pt", []string{
		"\\1234567890'«qwertyuiop+\ufe51asdfghjklçº\ufe53<zxcvbnm,.-",
		"|!\"#$%&/()=?»QWERTYUIOP*\ufe50ASDFGHJKLÇª\ufe52>ZXCVBNM;:_",
		"¬¹@£§½¬{[]}\\\ufe5b@ſ€¶ŧ←↓→øþ\ufe57\ufe53æßðđŋħ\ufe61ĸł\ufe51\ufe52\ufe50\\«»¢„“”µ•·\ufe60",
		" ¡⅛  ⅜⅝⅞™±°¿\ufe5cΩ  ®Ŧ¥↑ıØÞ\ufe58\ufe54ÆẞÐ ŊĦ\ufe62 Ł\ufe59\ufe5a\ufe55   ©‚‘’ ×÷\ufe56",
	}},
	{"br", []string{
		"'1234567890-=qwertyuiop\ufe51[asdfghjklç\ufe53]\\zxcvbnm,.;",
		"\"!@#$%\ufe57&*()_+QWERTYUIOP\ufe50{ASDFGHJKLÇ\ufe52}|ZXCVBNM<>:",
		"¬¹²³£¢¬{[]}\\§/?°®ŧ←↓→øþ´ªæßðđŋħ\ufe61ĸł\ufe51~º\ufe5a«»©„“”µ•·\ufe60",
		" ¡½¾¼⅜¨⅞™± ¿\ufe5c    Ŧ¥↑ıØÞ \ufe54ÆẞÐ ŊĦ\ufe62 Ł\ufe59  \ufe55   ‚‘’ ×÷\ufe56",
	}},
	{"it", []string{
		"\\1234567890'ìqwertyuiopè+asdfghjklòàù<zxcvbnm,.-",
		"|!\"£$%&/()=?^QWERTYUIOPé*ASDFGHJKLç°§>ZXCVBNM;:_",
		"¬¹²³¼½¬{[]}`~@ſ€¶ŧ←↓→øþ[]æßðđŋħ\ufe61ĸł@#\ufe50««»¢“”ñµ\ufe51·\ufe54",
		"¦¡\ufe59\ufe53⅛⅜⅝⅞™±\ufe5c¿\ufe52Ω  ®Ŧ¥↑ıØÞ  ÆẞÐªŊĦ\ufe62 Ł\ufe5b\ufe58\ufe55   ©‘’Ñº×\ufe57÷",
	}},
	{"se", []string{
		"§1234567890+\ufe51qwertyuiopå\ufe57asdfghjklöä'<zxcvbnm,.-",
		"½!\"#¤%&/()=?\ufe50QWERTYUIOPÅ\ufe52ASDFGHJKLÖÄ*>ZXCVBNM;:_",
		"¶¡@£$€¥{[]}\\±@ſ€®þ←↓→œþ\ufe57\ufe53ªßðđŋħ\ufe61ĸłøæ´|«»©„“”µ\ufe5b·\ufe60",
		"¾¹²³¼¢⅝÷  °¿¬Ω ¢ Þ ↑ıŒÞ\ufe58\ufe5aºẞÐ ŊĦ\ufe62 ŁØÆ×¦   ‚‘’º\ufe5c\ufe56\ufe56",
	}},
	{"no", []string{
		"|1234567890+\\qwertyuiopå\ufe57asdfghjkløæ'<zxcvbnm,.-",
		"§!\"#¤%&/()=?\ufe50QWERTYUIOPÅ\ufe52ASDFGHJKLØÆ*>ZXCVBNM;:_",
		"¦¡@£$½¥{[]}±\ufe51@ſ€®þ←↓→œπ\ufe57\ufe53ªßðđŋħ\ufe61ĸł\ufe51\ufe52\ufe59½«»©„“”µ\ufe5b…–",
		"¶¹²³¼‰⅝÷  °¿¬Ω ¢™Þ ↑ıŒΠ\ufe58\ufe5aºẞÐ ŊĦ\ufe62 Ł \ufe5a×¾   ‚‘’º\ufe5c·—",
	}},
	{"dk", []string{
		"½1234567890+\ufe51qwertyuiopå\ufe57asdfghjklæø'<zxcvbnm,.-",
		"§!\"#¤%&/()=?\ufe50QWERTYUIOPÅ\ufe52ASDFGHJKLÆØ*>ZXCVBNM;:_",
		"¾¡@£$½¥{[]}±|@ſ€®þ←↓→œþ\ufe57\ufe53ªßðđŋħ\ufe61ĸł\ufe51\ufe52\ufe59\\«»©„“”µ\ufe5b·\ufe60",
		"¶¹²³¼¢⅝÷  °¿¦Ω ¢ Þ ↑ıŒÞ\ufe58\ufe5aºẞÐ ŊĦ\ufe62 Ł \ufe5a×¬   ‚‘’º\ufe5c\ufe56\ufe56",
	}},
	{"fi", []string{
		"§1234567890+\ufe51qwertyuiopå\ufe57asdfghjklöä'<zxcvbnm,.-",
		"½!\"#¤%&/()=?\ufe50QWERTYUIOPÅ\ufe52ASDFGHJKLÖÄ*>ZXCVBNM;:_",
		"\ufe63 @£$‰‚{[]}\\\ufe5bqw€rþyuıœ\ufe62\ufe59\ufe53əßðfghjĸ\ufe63øæ\ufe5a|ʒ×cvbŋµ’\ufe60–",
		" ¡”»«“„   °¿\ufe5c    Þ   Œ\ufe61\ufe58\ufe54ƏẞÐ     \ufe6fØÆ\ufe55¦Ʒ·   Ŋ—‘\ufe56\ufe6e",
	}},
	{"pl", []string{
		"`1234567890-=qwertyuiop[]asdfghjkl;'\\ zxcvbnm,./",
		"~!@#$%^&*()_+QWERTYUIOP{}ASDFGHJKL:\"| ZXCVBNM<>?",
		"¬≠²³¢€½§·«»–\ufe5bπœę©ß←↓→óþ\ufe57\ufe53ąśðæŋ’ə…ł\ufe51\ufe52\ufe50 żźć„”ńµ≤≥\ufe60",
		"∨¡¿£¼‰∧≈¾±°—\ufe5cΩŒĘ®™¥↑↔ÓÞ\ufe58\ufe54ĄŚÐÆŊ•Ə\ufe63Ł\ufe59\ufe5a\ufe55 ŻŹĆ‘“Ń∞×÷\ufe56",
	}},
	{"cz", []string{
		";+ěščřžýáíé=\ufe51qwertzuiopú)asdfghjklů§\ufe57\\yxcvbnm,.-",
		"\ufe581234567890%\ufe5aQWERTZUIOP/(ASDFGHJKL\"!'|YXCVBNM?:_",
		"`!@#$%^&*{}\\\ufe54\\|€¶ŧ←↓→øþ[]~đĐ[]`'łŁ$'\\/°#&@{}^<>*",
		" \ufe53 \ufe52\ufe55 \ufe5c\ufe50\ufe56 \ufe59 \ufe5bΩ  ®Ŧ¥↑ıØÞ÷×ÆẞÐªŊĦ\ufe62  \ufe59ß ¦  ©‚‘’º×÷\ufe56",
	}},
	{"hu", []string{
		"0123456789öüóqwertzuiopőúasdfghjkléáűíyxcvbnm,.-",
		"§'\"+!%/=()ÖÜÓQWERTZUIOPŐÚASDFGHJKLÉÁŰÍYXCVBNM?:_",
		"¬~\ufe5a^\ufe55\ufe58\ufe5c`\ufe56\ufe51\ufe59\ufe57\ufe5b\\|Ä¶ŧ–€Í„”÷×äđĐ[]ħíłŁ$ß¤<>#&@{}<;>*",
		" \ufe53ˇ\ufe52˘°˛\ufe50˙´˝¨¸Ω  ®Ŧ¥↑ ØÞ \ufe54 ẞÐªŊĦ   ¢ẞ    ©‚‘’º",
	}},
	{"tr", []string{
		"\"1234567890*-qwertyuıopğüasdfghjklşi,<zxcvbnmöç.",
		"é!'^+%&/()=?_QWERTYUIOPĞÜASDFGHJKLŞİ;>ZXCVBNMÖÇ:",
		"<>£#$½¾{[]}\\|@ €¶₺←ûîô \ufe57~âß ª  \ufe61  ´'`|«»¢„“”µ×·\ufe56",
		"°¡²³¼⅜   ±°¿ Ω  ® ¥ÛÎÔ \ufe58\ufe54Â     \ufe62  \ufe51\ufe5a\ufe50¦  ©‚‘’º ÷",
	}},
	{"ru", []string{
		"ё1234567890-=йцукенгшщзхъфывапролджэ\\ ячсмитьбю.",
		"Ё!\"№;%:?*()_+ЙЦУКЕНГШЩЗХЪФЫВАПРОЛДЖЭ/ ЯЧСМИТЬБЮ,",
	}},
	{"ua", []string{
		"'1234567890-=йцукенгшщзхїфівапролджєґ/ячсмитьбю.",
		"ʼ!\"№;%:?*()_+ЙЦУКЕНГШЩЗХЇФІВАПРОЛДЖЄҐ|ЯЧСМИТЬБЮ,",
		"́¹²§$°<>•[]—≠јџў®ёњгшщзхъфывапрољђжэ\\|яћ©ми™ь«»/",
		"  ’₴€      –±ЈЏЎ ЁЊ     Ъ Ы     ЉЂ Э ¦ Ћ     „“…",
	}},
}
