# A restart that was cancelled offline was carried out

**Found by** a tester of release 6.

**How it showed.** With the network down, a user chose Restart and then Cancel. The desktop rebooted once the network was back.

**Cause.** Cancel only closed the dialog, and the client went on trying.

**Fix.** The page first asks for the desktop's revision, and sends the order only if the dialog is still open when that comes. From then on the button is Close, and the dialog says why. To cancel the call would not have done, since a request in a socket's buffer is delivered all the same.

**Cost.** None, as the client made that first call anyway.

**Tests.** `TestThePageSendsNoOrderThatWasCancelledWhileItWaited`.
