// @ts-check
// Runs the page's Notes against a model of two desktops, under a seeded draw of typing, delays, saves, reboots and changes of desktop.

import { Notes } from '../page/notes.js'

/** @typedef {import('../page/protocol').Edit} Edit */
/** @typedef {import('../page/protocol').Message} Message */

/** It does what viewer.go and notes.go do. Texts are ASCII, so that characters are bytes. */
class Desktop {
  now = { revision: 0, text: '', branches: /** @type {{id: string, from: number}[]} */ ([]) }
  epoch = 0
  disk = this.now
  boots = 0
  loaded = 0
  /** Every text that a tab of this desktop has shown. */
  shown = new Set([''])

  /** @param {string} id */
  constructor(id) { this.id = id }

  /** @param {Tab[]} tabs */
  reboot(tabs, disk = this.disk) {
    Object.assign(this, { now: disk, disk, boots: this.boots + 1, epoch: this.epoch + 1, loaded: disk.revision })
    for (const tab of tabs) tab.reconnect(this)
  }
}

class Tab {
  area = Object.assign(document.createElement('textarea'), { disabled: true })
  /** @type {Edit[]} */
  up = []
  /** @type {Message[]} */
  down = []
  /** The revision that the desktop last sent it. */
  told = -1
  notes = new Notes(this.area, edit => this.up.push(edit))

  /** @param {Desktop} home */
  constructor(home) {
    this.home = this.reached = home
    this.settle()
  }

  reload() {
    const { keepsake } = this.notes
    this.area = Object.assign(document.createElement('textarea'), { disabled: true })
    this.notes = new Notes(this.area, edit => this.up.push(edit), keepsake)
    this.reconnect(this.home)
  }

  /** @param {Desktop} desktop */
  reconnect(desktop) {
    Object.assign(this, { reached: desktop, up: [], down: [], told: -1 })
    this.notes.disconnected()
  }

  serve() {
    const d = this.reached, edit = this.up.shift()
    if (edit?.base === d.now.revision) {
      const id = String(d.epoch), branches = d.now.branches.at(-1)?.id === id ? d.now.branches : [...d.now.branches, { id, from: edit.base + 1 }].slice(-16)
      d.now = { revision: edit.base + 1, text: d.now.text.slice(0, edit.at) + edit.insert + d.now.text.slice(edit.at + edit.remove), branches }
      if (d !== this.home || !d.shown.has(d.now.text)) throw new Error(`desktop ${d.id} was given a text that none of its tabs had: ${d.now.text}`)
      this.down.push({ applied: this.told = d.now.revision })
    }
    this.down.push({ frame: { number: 0, boot: '', site: '', roundTripMs: 0, saved: d.disk.revision, branch: d.disk.branches.at(-1)?.id } })
    if (this.told !== d.now.revision) this.down.push({ part: { ...d.now, desktop: 'same-name', id: d.id, boot: String(d.boots), loaded: d.loaded, offset: 0, last: true, capacity: 1 << 16 } })
    this.told = d.now.revision
  }

  /** Takes the next message, which may not replace typing that the desktop never had. */
  hear() {
    const before = this.area.value, { unsent } = this.notes
    this.notes.hear(this.down.shift() ?? {})
    if (unsent && this.area.value !== before) throw new Error(`typing was replaced: ${before}`)
  }

  settle() {
    do for (this.serve(); this.down.length > 0;) this.hear()
    while (this.up.length > 0)
  }

  /** @param {string} text is typed at the end, and seen to be saved */
  save(text) {
    this.home.shown.add(this.area.value += text)
    this.notes.typed()
    this.settle()
    this.home.disk = this.home.now
    this.settle()
  }
}

/**
 * Throws if a desktop is ever given a mixture of texts, or if the tabs do not end up agreeing with it.
 * Where only one tab is typed in, that tab's text must be what is saved, with no conflict.
 * @param {number} seed above zero
 */
export function run(seed) {
  let state = seed
  /** @param {number} n */
  const below = n => (state = state * 48271 % 0x7fffffff) % n
  const home = new Desktop('home'), other = new Desktop('other'), tabs = [new Tab(home), new Tab(home), new Tab(home)]
  const typists = tabs.slice(0, 1 + seed % 2)
  let typed = ''
  for (let step = 0; step < 300; step++) {
    const tab = tabs[below(tabs.length)], draw = below(100)
    if (draw < 15) {
      const { area, notes } = typists[below(typists.length)], at = below(area.value.length + 1)
      area.setRangeText(`<${step}>`.repeat(below(3) ** 6), at, at + below(3))
      home.shown.add(typed = area.value)
      notes.typed()
    } else if (draw < 40) tab.serve()
    else if (draw < 88) tab.hear()
    else if (draw < 92) home.disk = home.now
    else if (draw < 95) tab.reconnect(below(2) ? home : other)
    else if (draw < 97) home.reboot(tabs)
    else if (draw < 98 && !typists.includes(tab)) {
      tab.reload()
      tab.settle()
    } else if (tab.notes.conflict !== undefined && typists.length > 1) tab.notes.takeTheirs()
  }
  for (const tab of tabs) if (tab.reached !== home) tab.reconnect(home)
  for (const tab of [...tabs, ...tabs]) tab.settle()
  for (const { area, notes } of tabs) {
    if ((notes.conflict ?? area.value) !== home.now.text) throw new Error(`a tab shows ${area.value}, and its desktop has ${home.now.text}`)
    if (typists.length === 1 && area.value !== home.now.text) throw new Error('one typist caused a conflict')
  }
  if (typists.length === 1 && home.now.text !== typed) throw new Error(`${typed} was typed, and the desktop has ${home.now.text}`)
}

/**
 * Boots a desktop from an older disk, and lets a new tab save some edits before two tabs that saw the later text return.
 * Returns what each of those then shows and offers, and what the desktop has once the first keeps its own.
 * @param {number} edits
 * @param {string} twist the desktop "resumes" from an old pause in place of booting, or "reboots" again, or the tabs are "reloaded" before or "reloaded later"
 */
export function recover(edits, twist = '') {
  const { home, tabs, before } = recovered()
  if (twist === 'resumes') Object.assign(home, before)
  if (twist === 'reloaded') for (const tab of [...tabs, ...tabs]) tab.reload()
  for (const fresh = new Tab(home); edits > 0; edits--) fresh.save('!')
  if (twist === 'reboots') home.reboot(tabs)
  for (const tab of tabs) tab.settle()
  if (twist === 'reloaded later') for (const tab of tabs) tab.reload()
  for (const tab of tabs) tab.settle()
  const shown = tabs.map(({ area, notes }) => `${area.value}|${notes.conflict}`)
  tabs[0].notes.keepOurs()
  tabs[0].settle()
  return [...shown, home.now.text]
}

/** Returns a desktop that has gone back to "old", and two tabs that saw more saved and have yet to hear of that. */
function recovered(more = ' new') {
  const home = new Desktop('home'), tabs = [new Tab(home), new Tab(home)]
  tabs[0].save('old')
  const checkpoint = home.disk
  tabs[0].save(more)
  for (const tab of [...tabs, ...tabs]) tab.settle()
  const { boots, loaded } = home
  home.reboot(tabs, checkpoint)
  return { home, tabs, before: { boots, loaded } }
}

/** @param {Tab} tab @returns {string} its text, the one that it offers, and whether it calls its own the newer, once it has heard all */
function view(tab) {
  tab.settle()
  return [tab.area.value, tab.notes.conflict, tab.notes.newer].join('|')
}

/** @param {Tab} tab @returns {string} the texts under its notes, once it has heard all */
function aside(tab) {
  tab.settle()
  return tab.notes.asides.map(({ text }) => text).join('|')
}

/** Each story returns pairs of what a tab or its desktop has, and what it should have. */
export const stories = {
  'selects nothing that another has written'() {
    const pairs = []
    for (const theirs of ['<abcd>', 'a<>d', 'ab<>cd', '<>abcd', 'abcd<>', 'ad']) {
      for (let from = 0; from <= 4; from++) {
        for (let to = from; to <= 4; to++) {
          const home = new Desktop('home'), tab = new Tab(home), other = new Tab(home)
          other.settle()
          other.save('abcd')
          tab.settle()
          tab.area.setSelectionRange(from, to)
          other.area.value = ''
          other.save(theirs)
          tab.settle()
          const selected = tab.area.value.slice(tab.area.selectionStart, tab.area.selectionEnd), own = 'abcd'.slice(from, to)
          pairs.push([`${tab.area.value} ${selected || own}`, `${theirs} ${own}`])
        }
      }
    }
    return pairs
  },

  'calls its text newer only while it is'() {
    const { tabs: [first, second] } = recovered(), before = view(second)
    first.settle()
    first.notes.keepOurs()
    first.save(' newest')
    const after = view(second)
    second.reload()
    return [[before, 'old new|old|true'], [after, 'old new|old new newest|false'], [view(second), after]]
  },

  'does not call its text newer than edits that it missed'() {
    const { home, tabs: [tab] } = recovered()
    new Tab(home).save('!')
    return [[view(tab), 'old new|old!|false']]
  },

  'keeps a chosen text that a reload interrupts'() {
    const more = ' new'.repeat(1000), { home, tabs: [tab] } = recovered(more)
    tab.settle()
    tab.notes.keepOurs()
    tab.serve()
    tab.reload()
    return [[view(tab), `old${more}||false`], [home.now.text, `old${more}`]]
  },

  'sends or offers what was typed before a reload'() {
    const home = new Desktop('home'), tabs = [new Tab(home), new Tab(home)]
    for (const [i, tab] of tabs.entries()) {
      tab.reconnect(home)
      home.shown.add(tab.area.value = `typed ${i}`)
      tab.notes.typed()
      tab.reload()
    }
    const views = tabs.map(view)
    tabs[1].reload()
    tabs[1].reconnect(new Desktop('other'))
    const elsewhere = view(tabs[1])
    tabs[1].reload()
    return [[home.now.text, 'typed 0'], [views[1], 'typed 1|typed 0|false'], [elsewhere, '||false'], [view(tabs[1]), views[1]]]
  },

  'can undo a choice'() {
    const { home, tabs: [tab] } = recovered()
    tab.settle()
    tab.notes.takeTheirs()
    tab.reload()
    const taken = view(tab)
    tab.notes.swap('old new')
    return [[taken, 'old||false'], [view(tab), 'old new||false'], [home.now.text, 'old new'], [tab.notes.discarded.join(), 'old']]
  },

  'keeps every text that has lost a choice'() {
    const { home, tabs: [tab] } = recovered()
    tab.settle()
    tab.notes.takeTheirs()
    tab.reconnect(home)
    home.shown.add(tab.area.value = 'old and mine')
    tab.notes.typed()
    new Tab(home).save(' and theirs')
    tab.settle()
    tab.notes.keepOurs()
    tab.reload()
    return [[view(tab), 'old and mine||false'], [aside(tab), 'old new|old and theirs']]
  },

  'shows the text of a desktop that its address no longer leads to'() {
    const home = new Desktop('home'), tab = new Tab(home)
    tab.save('mine')
    tab.reload()
    tab.reconnect(new Desktop('other'))
    const shown = aside(tab)
    tab.notes.forget(tab.notes.asides[0])
    const forgotten = aside(tab)
    tab.reload()
    return [[shown, 'mine'], [forgotten, ''], [view(tab), 'mine||false']]
  },

  'sends typing at both ends of a long text as one edit'() {
    const home = new Desktop('home'), tab = new Tab(home), long = 'x'.repeat(50000)
    tab.save(long)
    tab.reconnect(home)
    home.shown.add(tab.area.value = `<${long}>`)
    tab.notes.typed()
    tab.reload()
    tab.settle()
    return [[home.now.text, `<${long}>`], [String(home.now.revision), '2']]
  },

  'offers its text once the desktop has forgotten its branch'() {
    const { home, tabs: [tab] } = recovered(), other = new Tab(home)
    for (; home.epoch <= 20; home.epoch++) other.save('!')
    return [[view(tab), `old new|old${'!'.repeat(20)}|false`]]
  },
}
