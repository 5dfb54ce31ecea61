// @ts-check
// What noVNC's interface leaves out of the Extended Clipboard. This relies on its version, which packaging/build-page.sh fixes.

import RFB from '/page/novnc/core/rfb.js'

// As in guest/qemu/vnc/clipboard.go.
const text = 1, formats = 0xffff, request = 1 << 25, notify = 1 << 27, afterBits = { click: 1 << 22, copyKey: 1 << 23 }

export class Viewer extends RFB {
  /** @type {(content: 'text' | 'other' | 'nothing') => void} is told at once of each change to the desktop's clipboard */
  onnotice = () => {}

  _handleServerCutText() {
    const flagsAt = 7, head = flagsAt + 4
    if (this._sock.rQwait('ServerCutText flags', head, 1)) return false
    const flags = new DataView(this._sock.rQpeekBytes(head).buffer).getUint32(flagsAt)
    if ((flags & ~formats) === notify) {
      const content = flags & text ? 'text' : flags & formats ? 'other' : 'nothing'
      if (content === 'other') this.#say(request) // which shows that it has been heard, as noVNC's own request does for a text
      this.onnotice(content)
    }
    return super._handleServerCutText()
  }

  /** @param {string} offered @param {keyof afterBits} [after] */
  offer(offered, after) {
    if (this._rfbConnectionState !== 'connected') return
    this._clipboardText = offered
    this.#say(notify | (offered ? text : 0) | (after ? afterBits[after] : 0))
  }

  /** @param {number} flags */
  #say(flags) {
    RFB.messages.clientCutText(this._sock, Uint8Array.of(flags >> 24, flags >> 16, flags >> 8, flags), true)
  }
}
