// @ts-check
import { difference } from './splice.js'

/** @param {string} text */
const bytes = text => new TextEncoder().encode(text).length

/** @param {import('./protocol').Keepsake} kept */
const discardedIn = kept => [kept.discarded ?? []].flat().filter(Boolean)

/**
 * Returns whether a desktop's text was not made from a save, because the desktop has been recovered from an earlier one.
 * It is undefined if the desktop's branches no longer reach back to the save.
 * @param {import('./protocol').Part} part
 * @param {import('./protocol').Save} save
 */
function lacks({ revision, boot, loaded = revision, branches = [] }, save) {
  const branch = branches.filter(b => b.from <= save.revision).at(-1)?.id
  if ((boot === save.boot ? revision : loaded) < save.revision) return true
  if (!save.branch || branches.length === 0) return false
  return branch === undefined ? undefined : branch !== save.branch
}

/**
 * Keeps a text area and one desktop's notes the same. One edit is in flight at a time, so typing never waits.
 *
 * Two texts are never merged. The tab sends only what was typed in it, only to the desktop that it first reached,
 * and only on top of a text that its own was made from. On any other text it is in conflict, and its user chooses.
 * So it is if the desktop has lost a save that the tab saw, since the tab may then have the last copy.
 */
export class Notes {
  /** @type {{id: string, name: string} | undefined} The desktop that these notes belong to. */
  owner
  /** @type {string | undefined} The name of another desktop, if the connection leads there. */
  stranger
  /** @type {string | undefined} The desktop's text, while the tab's own must not be lost and was not made from it. */
  conflict
  /** Whether the conflict is because the desktop has lost a save, of which the tab may have the last copy. */
  wentBack = false
  /** Whether the area's text is known to be the newer one: the desktop has gone back, and has not been edited since. */
  newer = false
  /** @type {string[]} The texts that have lost conflicts. Only the user deletes one. */
  discarded = []

  /** The desktop's text at #revision. */
  #text = ''
  /** @type {number | undefined} Undefined until the owner's text has come on this connection. */
  #revision
  /** @type {string | undefined} What the desktop will hold once it has applied the edit in flight. */
  #sent
  /** @type {string | undefined} The area's text, if that is yet to be sent. */
  #next
  /** @type {Map<number, string>} The revisions that led to the area's text, from the last that was saved, in order. */
  #ancestors = new Map()
  /** The revision of this tab's last edit, or zero if another's has followed it. */
  #edited = 0
  #saved = 0
  /** The boot of the desktop that #saved is of. */
  #boot = ''
  /** @type {import('./protocol').Save} */
  #save = { revision: 0, boot: '' }
  /** @type {Set<string>} The branches that led to #text. */
  #branches = new Set()
  /** What the tab had before it was reloaded, for each desktop that it has shown. */
  #kept
  /** Is called when the area's text has been changed, and not by its user. */
  onreplace = () => {}
  /**
   * While an input method composes, the area is left alone, since a change would turn the draft into text.
   * @type {{from: string, under: string} | undefined} The area's text before the draft, and what it would now be without it.
   */
  #draft
  #capacity = Infinity
  #parts = ''
  #problem = ''
  #area
  #send

  /**
   * @param {HTMLTextAreaElement} area
   * @param {(edit: import('./protocol').Edit) => void} send
   * @param {import('./protocol').Keepsake[]} kept
   */
  constructor(area, send, kept = []) {
    this.#kept = kept
    this.#area = area
    this.#send = send
  }

  /** Begins a draft, which counts as typed once it is committed. */
  compose() {
    this.#draft ??= { from: this.#area.value, under: this.#area.value }
  }

  /** Ends any draft, and has the area's text sent. */
  typed() {
    this.#commit()
    if (this.#excess() > 0) return
    this.#next = this.#area.value
    this.#flush()
  }

  /** @param {import('./protocol').Message} message */
  hear({ frame, part, applied }) {
    if (part) {
      this.#capacity = part.capacity
      this.#parts = (part.offset > 0 ? this.#parts : '') + part.text
      if (part.last) this.#receive(part, this.#parts)
    }
    if (this.#revision === undefined) return
    if (frame) {
      this.#saved = frame.saved
      if (frame.problem) this.#save = { revision: this.#revision, boot: this.#boot } // its memory is all that keeps the notes
      else if (frame.saved <= this.#revision) this.#save = { revision: frame.saved, boot: this.#boot, branch: frame.branch }
      if (frame.branch) this.#branches.add(frame.branch)
      this.#problem = frame.problem ?? ''
      const oldest = this.#problem ? this.#revision : Math.min(frame.saved, this.#revision)
      for (const revision of this.#ancestors.keys()) if (revision < oldest) this.#ancestors.delete(revision)
    }
    if (applied !== undefined && this.#sent !== undefined) this.#advance(applied, this.#sent)
  }

  disconnected() {
    this.#saved = Math.min(this.#saved, this.#revision ?? Infinity)
    this.#revision = this.stranger = undefined
  }

  /** Ends a conflict by replacing the desktop's text with the area's. */
  keepOurs() {
    this.#discard(this.#text)
    this.#settle()
    this.typed()
  }

  /** Ends a conflict by replacing the area's text with the desktop's. */
  takeTheirs() {
    this.#discard(this.#value)
    this.#adopt()
  }

  /** @param {string} text is a discarded one, and changes places with the area's */
  swap(text) {
    this.forget({ text })
    this.#discard(this.#area.value)
    this.#replace(difference(this.#area.value, text))
    this.typed()
  }

  /** @param {import('./protocol').Aside} aside */
  forget({ text, desktop }) {
    if (!desktop) this.discarded = this.discarded.filter(other => other !== text)
    else if (desktop.text === text) Object.assign(desktop, { text: '', save: { revision: 0, boot: '' }, bases: undefined, conflict: undefined, wentBack: false })
    if (desktop) desktop.discarded = discardedIn(desktop).filter(other => other !== text)
  }

  /** @returns {import('./protocol').Aside[]} every text that the tab has besides the area's */
  get asides() {
    const others = this.#kept.flatMap(desktop => [desktop.text, ...discardedIn(desktop)].map(text => ({ text, desktop })))
    return [...this.discarded.map(text => ({ text })), ...others.filter(({ text }) => text)]
  }

  /** @returns {import('./protocol').Keepsake[]} what the next load of the page needs, so that it loses no text */
  get keepsake() {
    if (!this.owner) return this.#kept
    const { owner: { id, name }, conflict, wentBack, newer, discarded } = this
    const bases = this.unsaved ? [this.#text, this.#sent ?? this.#text] : undefined
    return [...this.#kept, { id, name, text: this.#area.value, save: this.#save, branches: [...this.#branches], bases, conflict, wentBack, newer, discarded }]
  }

  /** Whether the connection leads to the owner, and has brought its text. */
  get connected() {
    return this.#revision !== undefined
  }

  /** Whether the area has typing that the desktop has not taken. */
  get unsent() {
    return this.#draft !== undefined || this.#pending
  }

  /** Whether the area has typing that the desktop's disk may lack. */
  get unsaved() {
    return this.unsent || this.#edited > this.#saved
  }

  /** @returns {['good' | 'busy' | 'bad', string]} */
  get status() {
    if (this.#problem) return ['bad', `Not saved: ${this.#problem}`]
    if (this.#area.disabled) return ['busy', 'Loading…']
    if (this.conflict !== undefined) return ['bad', `Not saved: the desktop has ${this.wentBack ? 'gone back' : 'other notes'}`]
    if (this.#excess() > 0) return ['bad', `Not saved: ${this.#excess()} bytes too long`]
    if (this.#revision === undefined) return ['busy', 'Reconnecting…']
    if (this.unsent || this.#saved < this.#revision) return ['busy', 'Saving…']
    return ['good', 'Saved']
  }

  /** The area's text without any draft. */
  get #value() {
    return this.#draft?.under ?? this.#area.value
  }

  /** Whether the desktop has yet to take #value. */
  get #pending() {
    return this.#next !== undefined || this.#sent !== undefined || this.conflict !== undefined || this.#excess() > 0
  }

  #excess() {
    return bytes(this.#value) - this.#capacity
  }

  /**
   * Leaves nothing selected that the user has not selected, since their next key would delete it.
   * @param {import('./splice.js').Splice} splice
   */
  #replace({ start, end, insert }) {
    if (start === end && !insert) return
    const area = this.#area, { selectionStart, selectionEnd, selectionDirection } = area
    const after = selectionStart >= end && selectionStart > start, shift = after ? insert.length - (end - start) : 0
    area.setRangeText(insert, start, end, 'end')
    if (!area.disabled && (after || selectionEnd <= start)) area.setSelectionRange(selectionStart + shift, selectionEnd + shift, selectionDirection)
    this.onreplace()
  }

  /** @param {string} text */
  #discard(text) {
    if (text && !this.discarded.includes(text)) this.discarded = [...this.discarded, text]
  }

  #settle() {
    this.conflict = undefined
    this.wentBack = this.newer = false
    this.#next = undefined
  }

  /** Shows the desktop's text. */
  #adopt() {
    if (this.#draft) this.#draft.under = this.#text
    else this.#replace(difference(this.#area.value, this.#text))
    this.#settle()
    this.#edited = 0
  }

  /**
   * Goes on from where the tab was before it was reloaded, as if only its connection had ended.
   * @param {import('./protocol').Keepsake} kept
   * @param {number} revision the desktop's
   * @param {string} text the desktop's
   */
  #resume(kept, revision, text) {
    this.#kept = this.#kept.filter(other => other !== kept)
    this.#replace(difference(this.#area.value, kept.text))
    this.#save = kept.save
    this.#branches = new Set(kept.branches)
    this.conflict = kept.conflict ?? (kept.wentBack ? text : undefined)
    this.wentBack = kept.wentBack
    this.newer = kept.newer ?? false
    this.discarded = discardedIn(kept)
    if (kept.bases && this.#excess() <= 0) this.#next = kept.text
    if (kept.bases?.includes(text)) this.#ancestors.set(revision, text)
  }

  /** Shows the edits that came during a draft, as if that had been typed after them. If they touch its place, the user chooses. */
  #commit() {
    if (!this.#draft) return
    const { from, under } = this.#draft, area = this.#area
    this.#draft = undefined
    if (under === from) return
    const own = difference(from, area.value), { start, end, insert } = difference(from, under), grown = area.value.length - from.length
    if (end <= own.start) this.#replace({ start, end, insert })
    else if (start >= own.end) this.#replace({ start: start + grown, end: end + grown, insert })
    else this.conflict = this.#text
  }

  /**
   * Acts on a desktop's whole text, which comes on each new connection and after another tab's edit. The edit in flight is void.
   * @param {import('./protocol').Part} last
   * @param {string} text
   */
  #receive(last, text) {
    const { id, desktop, revision, boot, loaded = revision, branches = [] } = last, kept = !this.owner && this.#kept.find(each => each.id === id)
    if (kept) this.#resume(kept, revision, text)
    this.owner ??= { id, name: desktop }
    if (!this.connected && id !== this.owner.id) {
      this.stranger = desktop
      return
    }
    // Only a reboot or a recovery, which end the connection, can undo an edit that has been applied.
    const rebooted = boot !== this.#boot, lacking = lacks(last, this.#save)
    const wentBack = lacking || rebooted && loaded < this.#saved, lost = wentBack || lacking === undefined
    const untouched = revision < this.#save.revision && branches.slice(-1).every(branch => this.#branches.has(branch.id))
    this.#branches = new Set(branches.map(branch => branch.id))
    if (lost) this.#save = { revision: 0, boot }
    const ours = lost || this.#pending || !this.connected && this.#edited > this.#saved
    const known = !lost && this.#ancestors.get(revision) === text, undone = [...this.#ancestors].filter(([later]) => later > revision)
    if (!known && !this.connected) this.#ancestors.clear()
    for (const [later] of undone) this.#ancestors.delete(later)
    this.#text = text
    if (!ours || text === this.#value) {
      this.#adopt()
    } else if (known && this.conflict === undefined) {
      this.#next ??= undone.at(-1)?.[1]
    } else {
      this.newer = this.conflict === undefined ? wentBack && untouched : this.newer && this.conflict === text
      this.conflict = text
      this.wentBack ||= wentBack
    }
    if (this.#area.disabled) {
      this.#area.disabled = false
      this.#area.focus()
    }
    // Text that this tab may have sent stays its own to send again, until it has been saved.
    this.#edited = ours ? revision : 0
    this.#saved = Math.min(this.#saved, rebooted ? loaded : revision)
    this.#boot = boot
    this.#advance(revision, text)
  }

  /**
   * @param {number} revision
   * @param {string} text
   */
  #advance(revision, text) {
    this.#revision = revision
    this.#text = text
    this.#sent = undefined
    this.#ancestors.set(revision, text)
    this.#flush()
  }

  /** Sends the next edit, if it is time for one. The desktop applies all of it or none, so it only ever has a text that the area has held. */
  #flush() {
    if (this.#revision === undefined || this.#sent !== undefined || this.conflict !== undefined) return
    if (this.#next === this.#text) this.#next = undefined
    if (this.#next === undefined) return
    const splice = difference(this.#text, this.#next)
    this.#sent = this.#next
    this.#edited = this.#revision + 1
    this.#ancestors.set(this.#edited, this.#sent)
    this.#send({
      base: this.#revision,
      at: bytes(this.#text.slice(0, splice.start)),
      remove: bytes(this.#text.slice(splice.start, splice.end)),
      insert: splice.insert,
    })
  }
}
