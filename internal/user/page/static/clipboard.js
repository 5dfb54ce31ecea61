// @ts-check
// A page can read this device's clipboard only as it is pasted, and never learns when that was copied.
// So each copy in the desktop replaces it, with nothing if it cannot cross. Any other text that is then found there is the later one.

/** As vdagent.MaxText. */
const longest = 96 << 10

/**
 * @typedef {object} Ends
 * @property {(text: string) => Promise<void>} write replaces this device's clipboard
 * @property {(text: string, after?: 'click' | 'copyKey') => void} offer gives the desktop a text, unless that may have copied since and has
 * @property {(news: string) => void} tell
 * @property {() => boolean} focused
 */

/** One connection's sharing of the two clipboards. */
export class Clipboard {
  /** The desktop's text. */
  theirs = ''
  /** @type {{text?: string} | undefined} a copy in the desktop that has yet to replace this device's, and its text once that has come */
  #owed
  /** @type {'desktop' | 'device' | undefined} where the text came from, if both have it */
  #shared
  /** Whether the user has been in another window since the desktop's last copy. */
  #away = false
  #copyKey = false
  #ends

  /** @param {Ends} ends */
  constructor(ends) {
    this.#ends = ends
  }

  /** @param {'text' | 'other' | 'nothing'} content that the desktop's clipboard now has */
  changed(content) {
    if (content === 'nothing' && this.#shared === 'desktop' && !this.#away) this.#ends.write('').catch(() => {})
    this.theirs = ''
    this.#shared = this.#owed = undefined
    if (content === 'nothing') return
    this.#away = !this.#ends.focused()
    this.#copyKey = false
    this.#owed = content === 'text' ? {} : { text: '' }
    this.#mirror()
  }

  /** @param {string} text that follows a change, and is empty if it is too long */
  async received(text) {
    this.#owed = { text: this.theirs = text }
    if (!text) this.#ends.tell(`Only up to ${longest >> 10} KB of text can be copied out of the desktop.`)
    await this.#mirror()
    if (text && this.#owed?.text === text && !this.#away) this.#ends.tell('To take what you copied out of the desktop, open Clipboard.')
  }

  /** @param {boolean} copyKey whether the key or click, after which a browser may allow a write, is one that usually copies */
  pressed(copyKey) {
    this.#copyKey ||= copyKey
    this.#mirror()
  }

  left() {
    this.#away = true
    if (this.#shared === 'device') this.#shared = undefined // another viewer may replace it
  }

  /** @param {string} text this device's, as the user pastes */
  pasting(text) {
    text = text.replaceAll('\r\n', '\n')
    if (this.#owed && this.#away && text && text !== this.theirs) { // either may be the later, and only the desktop's could be lost
      this.#owed = undefined
      this.#ends.tell('That was what you last copied in the desktop. To paste what you copied outside it, paste again.')
    } else if (!this.#owed && text && !(this.#shared && text === this.theirs)) {
      this.#offer(text, this.#copyKey ? 'copyKey' : 'click')
    }
  }

  /** @param {string} text that the user has written for the desktop's clipboard */
  send(text) {
    this.#offer(text)
    this.#away = false
    this.#owed = { text }
    this.#mirror()
  }

  /** @param {string} text @param {'click' | 'copyKey'} [after] */
  #offer(text, after) {
    if (new Blob([text]).size > longest) throw new Error(`That is too long to paste. The clipboard takes ${longest >> 10} KB of text.`)
    this.#ends.offer(this.theirs = text, after)
    this.#shared = 'device'
    this.#copyKey = false
  }

  async #mirror() {
    const owed = this.#owed
    if (owed?.text === undefined || this.#away) return
    const written = await this.#ends.write(owed.text).then(() => true, () => false)
    if (!written || this.#owed !== owed) return
    this.#owed = undefined
    this.#shared ??= 'desktop'
  }
}
