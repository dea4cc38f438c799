# Some DICOM and PNG files gave wrong pixels, and intact photographs were skipped

**Found by** models that tested the built-in learner and public bug reports. Probabilities differed
by up to 0.9 from those of the same picture as an 8-bit PNG, without a warning.

| Input | Cause | Fix |
|---|---|---|
| A VOI LUT of 8 bits with over 256 entries; a Modality LUT on signed pixels | pydicom computes the indices in uint8 or int16 | Both tables are indexed with `np.take` |
| A negative first mapped value in Implicit VR | It was read as unsigned | The sign follows from the range of the modality transform |
| A VOI LUT that declares 16 bits and uses 12 | The declaration was trusted | The entries decide if they differ by more than one bit |
| An 8-bit image without a window | Its rescale was ignored | It is scaled by the transform's possible range |
| A range of padding values | Only the first was excluded | The range is |
| A truncated JPEG stream, or a High Bit above Bits Stored | The decoders accept both | Refused |
| 12 bits in a 16-bit PNG with color or alpha | Pillow keeps the high bytes | A second decoding with another raw mode gives the low bytes |
| A 16-bit PNG whose maximum is 4,096 | That needs 13 bits, so it was half as bright | A maximum up to 1/64 above a bit count is clipped, and `sBIT` is used if present |
| An irregular EXIF block, or a PNG profile over 1 MiB | Pillow rewrites the block, and limits the profile | Only the orientation is read, and compressed metadata is dropped first |

**What failed.** A model that tested the fix found three regressions. The guess of the bit count
doubled a dark 16-bit RGB file; with several channels it now applies up to 14 bits if they are equal,
and otherwise up to 12. Multiples of 257 always mean the whole range. The dropped text chunks could
hold the orientation, so those are kept. Float Pixel Data has no Bits Stored.
A second model found two more. A 12-bit maximum of 2,048 to 2,079 was clipped to 11 bits, so clipping now
applies only at even or declared counts. High Bit 16 of 16 stored bits was refused, although no shift is possible.

**What remains.** Without `sBIT`, a file does not state its bit count, so a 12-bit image whose
maximum is below 2,048 is still read as 11 bits, and is twice as bright. One bit count per data
set would make an image's score depend on the other files, in the cache and in `petrel predict`.
Dividing by the maximum has no steps, but brightens every image that is right today. Allowing only
even counts halves the brightness of 11, 13 and 15 bits. None of the three was measured.

**Cost.** The cache's key changes, so each site embeds its images again. In three alternating runs
of 450 images of 1,024 pixels, with ResNet-18 on three cores of a busy machine, 8-bit PNG files gave 63
to 86 images per second before and 75 to 81 after. DICOM files without a window gave 29 to 41 before,
and 53 to 59 after.

**Tests.** `tests/learner/test_pixels.py`; one case of `test_dark_16_bit_png_stays_dark` is expected
to fail.
