// @ts-check
// A desktop's screen in noVNC, with the clipboard and a phone's keyboard.

import { Clipboard } from './clipboard.js'
import { confirmed, field, find } from './dom.js'
import { released } from './modifiers.js'
import { Viewer } from './viewer.js'

const backspace = 0xff08, enter = 0xff0d, insert = 0xff63, control = 0xffe3, unicode = 0x1000000

/** A port as noVNC takes one in place of a WebSocket. */
class Channel {
  binaryType = 'arraybuffer'
  protocol = ''
  readyState = 'open'
  onopen = null
  onerror = null
  /** @type {(event: MessageEvent) => void} */
  onmessage = () => {}
  /** @type {(event: {code: number}) => void} */
  onclose = () => {}

  /** @param {MessagePort} port */
  constructor(port) {
    this.port = port
    port.onmessage = event => event.data ? this.onmessage(event) : this.close()
  }

  /** @param {Uint8Array} bytes */
  send(bytes) {
    this.port.postMessage(bytes.slice()) // or the whole of noVNC's buffer would go
  }

  close() {
    this.readyState = 'closed'
    this.port.onmessage = null
    this.port.postMessage(null)
    queueMicrotask(() => this.onclose({ code: 1000 }))
  }
}

/** A field that is out of sight. */
const keys = field('#keys')

/** @type {Viewer | undefined} */
let viewer

/** @type {Clipboard | undefined} */
let clipboard
addEventListener('blur', () => clipboard?.left())

/** @param {MessagePort} port @param {(news: string) => void} tell @returns {Promise<unknown>} once it is shown */
export function attach(port, tell) {
  find('#screen').replaceChildren()
  const own = viewer = new Viewer(find('#screen'), new Channel(port))
  const shared = clipboard = new Clipboard({
    write: text => navigator.clipboard.writeText(text), offer: (text, after) => own.offer(text, after), tell, focused: () => document.hasFocus(),
  })
  own.background = 'none'
  own.scaleViewport = own.resizeSession = true
  own.addEventListener('disconnect', () => { if (viewer === own) viewer = undefined })
  own.onnotice = content => own === viewer && shared.changed(content)
  own.addEventListener('clipboard', event => own === viewer && shared.received(/** @type {CustomEvent} */ (event).detail.text))
  keys.onpaste = event => {
    if (!pasting) return
    event.preventDefault()
    try {
      shared.pasting(event.clipboardData?.getData('text/plain') ?? '')
      finishPaste()
    } catch (error) {
      pasting = undefined
      focus()
      tell(/** @type {Error} */ (error).message)
    }
  }
  return new Promise(resolve => own.addEventListener('connect', resolve)).then(() => {
    document.querySelector('#screen canvas')?.addEventListener('keydown', releaseIfDead) // after noVNC's own
    focus()
  })
}

/** Takes the screen away, after which nothing of the desktop's reaches this device's clipboard. */
export function detach() {
  find('#screen').replaceChildren()
  viewer = clipboard = undefined
  field('#clipboard').value = ''
}

/** @param {Event} event of a key that goes down. Chromium on Linux never says that a dead key has come up. */
function releaseIfDead(event) {
  const { key, code, target } = /** @type {KeyboardEvent} */ (event)
  if (key === 'Dead') target?.dispatchEvent(new KeyboardEvent('keyup', { key, code }))
}

// Each new size costs the guest a change of mode, so it is asked only once the window has come to rest.
let resizing = 0
new ResizeObserver(() => {
  if (viewer) viewer.resizeSession = false
  clearTimeout(resizing)
  resizing = setTimeout(() => { if (viewer) viewer.resizeSession = true }, 300)
}).observe(find('#screen'))

// Another device may have given the screen its own size meanwhile.
addEventListener('focus', () => { if (viewer) viewer.resizeSession = true })

export const focus = () => viewer?.focus()
export const sendAttention = () => viewer?.sendCtrlAltDel()

export function showClipboard() {
  const box = field('#clipboard')
  box.value = clipboard?.theirs ?? ''
  const closed = confirmed('#clipboard-dialog', async () => clipboard?.send(box.value))
  box.select()
  return closed
}

for (const type of /** @type {const} */ (['keydown', 'mousedown'])) {
  find('#screen').addEventListener(type, event => {
    for (const key of released(event)) document.querySelector('#screen canvas')?.dispatchEvent(new KeyboardEvent('keyup', key))
    clipboard?.pressed(event instanceof KeyboardEvent && copies(event))
  }, { capture: true })
}

/** @param {KeyboardEvent} event @param {string} letter which a layout with no Latin ones has where an American keyboard does */
function isShortcut(event, letter) {
  const named = /^[\x00-\x7f]$/.test(event.key) ? event.key.toUpperCase() === letter : event.code === `Key${letter}`
  return named && (event.ctrlKey || event.metaKey && navigator.platform.startsWith('Mac')) && !event.altKey
}

/** @param {KeyboardEvent} event */
const copies = event => isShortcut(event, 'C') || isShortcut(event, 'X') || event.key === 'Insert' && event.ctrlKey || event.key === 'Delete' && event.shiftKey

// A browser gives a page the clipboard only as it pastes into a field. So the key that pastes goes to one first, and to the desktop after the text.
/** @type {KeyboardEvent | undefined} */
let pasting

function finishPaste() {
  if (!pasting) return
  const { key, code, metaKey } = pasting
  pasting = undefined
  focus()
  if (metaKey) { // a Mac's Command
    for (const side of ['MetaLeft', 'MetaRight']) viewer?.sendKey(0, side, false)
    viewer?.sendKey(control, 'ControlLeft', true)
  }
  viewer?.sendKey(key === 'Insert' ? insert : keysym(key), code)
  if (metaKey) viewer?.sendKey(control, 'ControlLeft', false)
}

/** @param {KeyboardEvent} event that follows a paste of nothing, for which there may be no other */
function giveUpPaste(event) {
  if (!pasting) return
  event.preventDefault()
  finishPaste()
  document.activeElement?.dispatchEvent(new KeyboardEvent(event.type, event))
}
keys.onkeydown = keys.onkeyup = giveUpPaste

find('#screen').addEventListener('keydown', event => {
  if (isShortcut(event, 'V') || event.key === 'Insert' && event.shiftKey) {
    event.stopPropagation()
    pasting = event
    keys.focus()
  }
}, { capture: true })

/** @param {string} character */
function keysym(character) {
  const point = character.codePointAt(0) ?? 0
  return character === '\n' ? enter : point < 0x100 ? point : unicode + point
}

// A phone's keyboard reports edits to a field, and not keys. The field starts with something to delete.
const padding = ' '.repeat(200)
let typed = padding

keys.addEventListener('input', event => {
  const before = [...typed], after = [...keys.value]
  let same = 0
  while (same < before.length && before[same] === after[same]) same++
  before.slice(same).forEach(() => viewer?.sendKey(backspace, 'Backspace'))
  after.slice(same).forEach(character => viewer?.sendKey(keysym(character), null))
  if (!/** @type {InputEvent} */ (event).isComposing) keys.value = padding
  typed = keys.value
})
keys.onfocus = keys.onblur = () => { if (viewer) viewer.focusOnClick = document.activeElement !== keys }

find('#show-keyboard').onpointerdown = event => event.preventDefault() // which would take the focus
find('#show-keyboard').onclick = () => {
  if (document.activeElement === keys) return focus()
  keys.value = typed = padding
  keys.focus()
}

export async function toggleFullScreen() {
  if (document.fullscreenElement) return document.exitFullscreen()
  await document.documentElement.requestFullscreen()
  await Reflect.get(navigator, 'keyboard')?.lock() // so that Ctrl+W and Alt+Tab go to the desktop
}
