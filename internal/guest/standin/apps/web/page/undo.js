// @ts-check
import { difference } from './splice.js'

/** Edits of one kind make one step, until the user rests for this many ms. */
const rest = 1000
const mostSteps = 200

/**
 * Undoes and redoes what has been typed in a text area since its text was last replaced.
 * A browser's own history goes on through a replacement, and then puts its steps in the wrong places.
 */
export class Undo {
  /** @type {string[]} Texts to go back to, the next one last. */
  #past = []
  /** @type {string[]} */
  #future = []
  #text = ''
  #last = { kind: '', at: 0 }
  #area

  /** @param {HTMLTextAreaElement} area */
  constructor(area) {
    this.#area = area
  }

  forget() {
    this.#past = []
    this.#future = []
    this.#text = this.#area.value
    this.#last.kind = ''
  }

  /**
   * Notes a change of the area. If the browser's history has made it, this one's step takes its place.
   * @param {string} kind as an InputEvent's inputType
   */
  typed(kind) {
    if (kind.startsWith('history')) {
      this.#show(this.#text)
      return this.step(kind === 'historyRedo')
    }
    if (this.#area.value === this.#text) return
    if (kind !== this.#last.kind || performance.now() - this.#last.at > rest) this.#past = [...this.#past.slice(1 - mostSteps), this.#text]
    this.#future = []
    this.#text = this.#area.value
    this.#last = { kind, at: performance.now() }
  }

  /** @param {boolean} forwards */
  step(forwards) {
    const [from, to] = forwards ? [this.#future, this.#past] : [this.#past, this.#future], text = from.pop()
    if (text === undefined) return
    to.push(this.#text)
    this.#last.kind = ''
    this.#show(this.#text = text)
  }

  /** @param {string} text */
  #show(text) {
    const { start, end, insert } = difference(this.#area.value, text)
    this.#area.setRangeText(insert, start, end, 'end')
  }
}
