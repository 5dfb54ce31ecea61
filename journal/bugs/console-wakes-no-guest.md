# Typing at the console of a suspended guest got no answer

**Found by** trying the [fix for sleeping guests](sleeping-guest-unreachable.md) with the other services.

**Cause.** Only packets led to a tap of the wake key.

**Fix.** A sleeping guest's serial port takes one byte and no more. So the supervisor also taps when input has lain in the pipe, untouched, for two of its checks.

Waiting for output instead would have sent a stray key to any guest whose console does not echo. A guest that is booting takes no input either, and gets taps. They do no harm there: with 20 a second, eight boots of eight found their keyboard.

**Test.** `TestTypingAtItsConsoleWakesAGuest`.
